"""`sivf generate` and the datasets of `sivf bench`."""

import hashlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from support.cluster import run_sivf
from support.recall_datasets import FIRST_QUERY_ID, generate_rows
from support.workload import run_client_command


def test_generate_writes_reference_bits_of_embedding(tmp_path):
    path = tmp_path / "rows.fbin"
    run_sivf("generate", "--dataset", "embedding", "--rows", 1100, path)
    content = path.read_bytes()
    assert np.frombuffer(content, "<u4", 2).tolist() == [1100, 768]
    assert hashlib.sha256(content[8:][: 1000 * 768 * 4]).hexdigest().startswith("7df2ac1a4e958724")

    run_sivf("generate", "--dataset", "embedding", "--first-id", 1099, "--rows", 1, path)
    assert path.read_bytes()[8:] == content[8 + 1099 * 768 * 4 :]


@pytest.mark.parametrize(
    ("options", "file_name", "expected_message"),
    [
        (["--dataset", "sift"], "rows.fbin", "expected catalog or embedding"),
        (["--dataset", "embedding", "--dimension", 100], "rows.fbin", "a multiple of 64"),
        ([], "rows.npy", "expected the extension .fbin"),
    ],
)
def test_generate_refuses_invalid_arguments(tmp_path, options, file_name, expected_message):
    result = run_sivf("generate", "--rows", 10, *options, tmp_path / file_name, check=False)
    assert result.returncode != 0
    assert expected_message in result.stderr
    assert not (tmp_path / file_name).exists()


@pytest.mark.parametrize("process_count", [1, 5])
def test_bench_checks_embedding_against_the_truth_of_its_loaders(
    collection, tmp_path, process_count
):
    """With 5 processes, one has no segment and one has fewer rows than the truth's depth."""
    row_count, dimension = 3005, 64
    cache_directory = tmp_path / "truth"

    def run_bench(*arguments: object, check: bool = True):
        dataset = ["--dataset", "embedding", "--rows", row_count, "--dimension", dimension]
        dataset += ["--segment-rows", 1000, "--truth-cache", cache_directory]
        return run_client_command("bench", collection, *dataset, *arguments, check=check)

    share = ["--load-job", run_bench("--start-load").stdout.strip()]
    share += ["--process-count", process_count, "--process-index"]
    with ThreadPoolExecutor(process_count) as executor:
        list(executor.map(lambda index: run_bench(*share, index), range(process_count)))

    rows = generate_rows("embedding", dimension, 1, 0, row_count).astype(np.float64)
    query = generate_rows("embedding", dimension, 1, FIRST_QUERY_ID, 1)[0]
    paths = sorted(cache_directory.iterdir())
    nearest_ids = {int(np.fromfile(path, "<u4")[2]) for path in paths}
    assert len(paths) == process_count
    assert np.square(rows - query).sum(axis=1).argmin() in nearest_ids
    trial = ["--skip-load", "--rate", 100, "--write-rate", 20, "--duration", 1, "--mix", "zipf"]
    run_bench(*trial, "--exact-queries", 1)  # Fails if an answer is wrong.
    last_process = ["--process-count", 1000, "--process-index", 999, "--rate", 10_000]
    run_bench("--skip-load", "--duration", 1, "--mix", "uniform", *last_process)
    if process_count > 1:
        paths[3].unlink()
        assert paths[3].name in run_bench(*trial, check=False).stderr

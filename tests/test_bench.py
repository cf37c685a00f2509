"""`sivf generate` and the datasets of `sivf bench`."""

import hashlib

import numpy as np
import pytest

from support.cluster import run_sivf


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

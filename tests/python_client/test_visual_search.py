"""examples/visual_search.py, with a random projection of the pixels instead of its model."""

import runpy
import sys
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from PIL import Image

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples"
IMAGE_COUNT = 700  # Two shards.


class ProjectionEncoder:
    def __init__(self, *model_arguments):
        self._projection = np.random.default_rng(1).standard_normal((784, 768), np.float32)

    def embed_images(self, images):
        embeddings = np.atleast_2d(images) @ self._projection
        return embeddings / np.linalg.norm(embeddings, axis=1, keepdims=True)


def test_picture_shows_the_nearest_images_of_each_category(
    shared_cluster, client, name, tmp_path, monkeypatch, request
):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    encoder_module = SimpleNamespace(ImageEncoder=ProjectionEncoder)
    monkeypatch.setitem(sys.modules, "image_encoder", encoder_module)
    options = ["--endpoint", shared_cluster.get_endpoints()[0], "--collection", name]
    monkeypatch.setattr(sys, "argv", ["", str(tmp_path), f"--image-count={IMAGE_COUNT}", *options])
    example = SimpleNamespace(
        **runpy.run_path(str(EXAMPLE_DIRECTORY / "visual_search.py"), run_name="__main__")
    )
    request.addfinalizer(lambda: client.drop_collection(f"{name}-v2"))
    request.addfinalizer(lambda: client.delete_alias(f"{name}-live"))

    old, new = (
        client.get_collection(key).scan(limit=IMAGE_COUNT) for key in (name, f"{name}-live")
    )
    assert (new.ids.tolist(), new.attributes) == (old.ids.tolist(), old.attributes)
    assert len({row["seller"] for row in new.attributes}) == 9
    assert {row["price"] for row in new.attributes if row["category"] == "sandal"} == {9.99}
    assert client.get_alias(f"{name}-live") == f"{name}-v2"

    picture = Image.open(tmp_path / "matches.png")
    images = example.read_images("train")[:IMAGE_COUNT]
    labels = np.array(example.read_labels("train")[:IMAGE_COUNT])

    def identify_tile(line: int, rank: int) -> int:
        margin = (example.CELL_SIZE - example.TILE_SIZE) // 2
        left = example.CAPTION_WIDTH + (rank + 1) * example.CELL_SIZE + margin
        top = line * example.CELL_SIZE + margin // 2
        tile = picture.crop((left, top, left + example.TILE_SIZE, top + example.TILE_SIZE))
        pixels = 255.0 - np.asarray(tile.resize(2 * (example.IMAGE_SIZE,))).ravel()
        return np.square(images - pixels).sum(axis=1).argmin()

    embed_images = ProjectionEncoder().embed_images
    embeddings, query_images = embed_images(images), example.read_images("t10k")
    for line, (image_index, category) in enumerate(example.QUERIES):
        expected_ids = np.argsort(-embeddings @ embed_images(query_images[image_index])[0])
        if category:
            expected_ids = expected_ids[labels[expected_ids] == category]
        shown_ids = {identify_tile(line, rank) for rank in range(example.MATCH_COUNT)}
        assert len(shown_ids) == example.MATCH_COUNT
        # The search is approximate, and the shards are rounded to float16.
        assert shown_ids <= set(expected_ids[: 2 * example.MATCH_COUNT])

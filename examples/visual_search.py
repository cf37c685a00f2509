"""Visual search: embeds product images, imports them, and searches by image with a filter.

The products are Fashion-MNIST training images, and the queries are test images. The embeddings
are saved as clip-retrieval saves them: normalized float16 .npy shards with Parquet metadata.
live_catalog.py then changes prices, groups hits, takes down a seller and switches the model.
"""

import argparse
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from fashion_mnist import IMAGE_SIZE, read_images, read_labels
from image_encoder import ImageEncoder
from live_catalog import change_catalog
from numpy.typing import NDArray
from PIL import Image, ImageDraw

import sivf
from sivf.importer import ImportOptions, import_dataset, open_dataset

MODEL_NAME = "google/vit-base-patch16-224"
SHARD_ROWS = 500
# The index of a test image, and the category to search in, if any.
QUERIES = ((0, None), (0, "sandal"), (4, None), (4, "dress"), (18, None))
MATCH_COUNT = 8
# The picture's layout, in pixels.
TILE_SIZE = 56
CELL_SIZE = 76
CAPTION_WIDTH = 110


def write_shards(encoder: ImageEncoder, image_count: int, directory: Path) -> list[Path]:
    """Returns the .npy files. Keeps the shards of an earlier run."""
    images, labels = read_images("train")[:image_count], read_labels("train")
    paths = []
    for begin in range(0, len(images), SHARD_ROWS):
        end = min(begin + SHARD_ROWS, len(images))
        paths.append(path := directory / f"images_{begin}_{end}.npy")
        if not path.with_suffix(".parquet").exists():
            np.save(path, encoder.embed_images(images[begin:end]).astype(np.float16))
            metadata = pa.table({"id": list(range(begin, end)), "category": labels[begin:end]})
            pq.write_table(metadata, path.with_suffix(".parquet"))
        print(f"Embedded {end} of {len(images)} images", flush=True)
    return paths


def draw_tile(
    picture: Image.Image, left: int, top: int, pixels: NDArray[np.uint8], label: str
) -> None:
    image = Image.fromarray(255 - pixels.reshape(IMAGE_SIZE, IMAGE_SIZE))
    picture.paste(image.resize((TILE_SIZE, TILE_SIZE), Image.Resampling.BICUBIC), (left, top))
    label_position = (left + TILE_SIZE // 2, top + TILE_SIZE + 1)
    ImageDraw.Draw(picture).text(label_position, label, "black", anchor="ma")


def draw_matches(products: sivf.Collection, encoder: ImageEncoder) -> Image.Image:
    """Returns one line per query: its image, its filter and its matches, nearest first."""
    product_images, query_images = read_images("train"), read_images("t10k")
    size = ((MATCH_COUNT + 1) * CELL_SIZE + CAPTION_WIDTH, len(QUERIES) * CELL_SIZE)
    picture = Image.new("L", size, "white")
    margin = (CELL_SIZE - TILE_SIZE) // 2
    for line, (image_index, category) in enumerate(QUERIES):
        result = products.search(
            encoder.embed_images(query_images[image_index]),
            k=MATCH_COUNT,
            filter={"field": "category", "eq": category} if category else None,
            include_attributes=True,
        )
        top = line * CELL_SIZE + margin // 2
        draw_tile(picture, margin, top, query_images[image_index], "query")
        caption = f"category = {category}" if category else "no filter"
        caption_position = (CELL_SIZE + CAPTION_WIDTH // 2, top + TILE_SIZE // 2)
        ImageDraw.Draw(picture).text(caption_position, caption, "black", anchor="mm")
        for rank, (row_id, attributes) in enumerate(
            zip(result.ids, result.attributes, strict=True)
        ):
            left = CAPTION_WIDTH + (rank + 1) * CELL_SIZE + margin
            draw_tile(picture, left, top, product_images[row_id], str(attributes["category"]))
    return picture


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="for the shards and matches.png")
    parser.add_argument("--endpoint", default="http://127.0.0.1:7400")
    parser.add_argument("--collection", default="visual_search")
    parser.add_argument("--image-count", type=int, default=2000)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--model", default=MODEL_NAME, help="its name on the hub, or a directory")
    arguments = parser.parse_args()

    client = sivf.Client(arguments.endpoint)
    client.list_collections()  # Fails before the slow step if the cluster is not running.
    encoder = ImageEncoder(arguments.model, arguments.threads)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    paths = write_shards(encoder, arguments.image_count, arguments.output_directory)
    dataset = open_dataset(paths, [path.with_suffix(".parquet") for path in paths])
    import_dataset(client, arguments.collection, dataset, ImportOptions(metric="cosine"))
    picture_path = arguments.output_directory / "matches.png"
    picture = draw_matches(client.get_collection(arguments.collection), encoder)
    picture.save(picture_path, optimize=True)
    print(f"Saved {picture_path}")
    query = encoder.embed_images(read_images("t10k")[QUERIES[0][0]])
    image_count = min(arguments.image_count, len(read_labels("train")))
    change_catalog(client, arguments.collection, image_count, query, arguments.output_directory)


if __name__ == "__main__":
    main()

"""Embeds real texts and images with pretrained models, as datasets for the recall suite.

Needs PyTorch (the CPU build suffices), transformers, and the Debian packages dict-gcide, dict-wn
and dataset-fashion-mnist. The models are downloaded from Hugging Face.

Each dataset is a directory of .npy files; the vectors are float16:

  rows.npy          the rows to store
  queries.npy       items of which no copy is stored
  copy_queries.npy  new copies of stored items, only in the "-relisted" datasets
  labels.npy        the category of each row, only for images; also query_labels.npy

A "-relisted" dataset stores COPY_COUNT slightly changed copies of each item, in random order.
"""

import argparse
import gzip
import re
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import torch
from transformers import AutoModel, AutoTokenizer

DICTIONARY_PATHS = [Path("/usr/share/dictd", name) for name in ("wn.dict.dz", "gcide.dict.dz")]
FASHION_MNIST_DIRECTORY = Path("/usr/share/datasets/fashion-mnist")
COPY_COUNT = 60
QUERY_COUNT = 2000
BATCH_SIZE = 256
MAX_TOKEN_COUNT = 24
IMAGE_SIZE = 70  # 5 x 5 patches. The model interpolates its position embeddings.
IMAGE_MEAN, IMAGE_DEVIATION = 0.449, 0.226  # ImageNet's, averaged over the channels.
FILLER_WORDS = ("new", "used", "the", "a", "very", "also", "original", "genuine", "just", "some")


def load_texts() -> tuple[list[str], None]:
    """Returns the distinct phrases of 5 to 14 words in the dictionaries, and no labels."""
    phrases: dict[str, None] = {}
    for path in DICTIONARY_PATHS:
        text = " ".join(gzip.decompress(path.read_bytes()).decode("latin-1").lower().split())
        for phrase in re.split(r'[.;:"\[\]]', text):
            if re.fullmatch(r"([a-z'-]+,? ){4,13}[a-z]+", phrase.strip()):
                phrases[phrase.strip()] = None
    return list(phrases), None


def edit_text(text: str, random: np.random.Generator) -> str:
    """Returns `text` with one filler word inserted, and at times two adjacent words swapped."""
    words = text.split()
    if random.random() < 0.5:
        index = random.integers(len(words) - 1)
        words[index : index + 2] = words[index + 1], words[index]
    words.insert(random.integers(len(words) + 1), FILLER_WORDS[random.integers(len(FILLER_WORDS))])
    return " ".join(words)


def embed_texts(model_name: str, model: Any, texts: Sequence[str]) -> np.ndarray:
    """Returns the mean of each text's token embeddings, with unit norm."""
    tokenizer = AutoTokenizer.from_pretrained(model_name)
    tokens = tokenizer(list(texts), truncation=True, max_length=MAX_TOKEN_COUNT)["input_ids"]
    token_counts = np.array([len(token_ids) for token_ids in tokens])
    vectors = np.empty((len(texts), model.config.hidden_size), np.float32)
    # Batches of one token count need neither padding nor an attention mask.
    for token_count in np.unique(token_counts):
        indexes = np.flatnonzero(token_counts == token_count)
        for batch in np.split(indexes, range(BATCH_SIZE, len(indexes), BATCH_SIZE)):
            output = model(input_ids=torch.tensor([tokens[index] for index in batch]))
            vectors[batch] = output.last_hidden_state.float().mean(dim=1).numpy()
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    return vectors


def load_images() -> tuple[np.ndarray, np.ndarray]:
    """Returns the 70,000 images of Fashion-MNIST, scaled to [0, 1], and their labels."""

    def read_arrays(suffix: str, header_size: int) -> np.ndarray:
        paths = [FASHION_MNIST_DIRECTORY / f"{part}-{suffix}.gz" for part in ("train", "t10k")]
        content = b"".join(gzip.decompress(path.read_bytes())[header_size:] for path in paths)
        return np.frombuffer(content, np.uint8)

    images = read_arrays("images-idx3-ubyte", 16).reshape(-1, 28, 28) / np.float32(255)
    return images, read_arrays("labels-idx1-ubyte", 8)


def edit_image(image: np.ndarray, random: np.random.Generator) -> np.ndarray:
    """Returns `image` shifted by up to half a pixel, with its brightness changed by up to 10%."""
    for axis, shift in enumerate(random.uniform(-0.5, 0.5, 2)):
        image = (1 - abs(shift)) * image + abs(shift) * np.roll(image, int(np.sign(shift)), axis)
    return np.asarray(np.minimum(image * random.uniform(0.9, 1.1), 1), np.float32)


def embed_images(_: str, model: Any, images: Sequence[np.ndarray]) -> np.ndarray:
    """Returns each image's class token. It is not normalized."""
    batches = []
    for first in range(0, len(images), BATCH_SIZE):
        pixels = torch.from_numpy(np.stack(images[first : first + BATCH_SIZE]))[:, None]
        pixels = torch.nn.functional.interpolate(pixels, size=IMAGE_SIZE, mode="bilinear")
        pixels = ((pixels - IMAGE_MEAN) / IMAGE_DEVIATION).expand(-1, 3, -1, -1)
        batches.append(model(pixel_values=pixels.to(model.dtype)).pooler_output.float().numpy())
    return np.concatenate(batches)


@dataclass(frozen=True)
class Modality:
    load_items: Callable[[], tuple[Any, np.ndarray | None]]
    edit_item: Callable[[Any, np.random.Generator], Any]
    embed_items: Callable[[str, Any, Sequence[Any]], np.ndarray]


@dataclass(frozen=True)
class Recipe:
    modality: Modality
    model_name: str
    row_count: int
    is_relisted: bool = False


TEXT = Modality(load_texts, edit_text, embed_texts)
IMAGES = Modality(load_images, edit_image, embed_images)
RECIPES = {
    "text": Recipe(TEXT, "sentence-transformers/all-MiniLM-L6-v2", 200_000),
    "images": Recipe(IMAGES, "facebook/dinov2-small", 68_000),
    "text-relisted": Recipe(TEXT, "sentence-transformers/all-MiniLM-L6-v2", 120_000, True),
    "images-relisted": Recipe(IMAGES, "facebook/dinov2-small", 60_000, True),
    "text-768": Recipe(TEXT, "sentence-transformers/all-mpnet-base-v2", 100_000),
}


def write_dataset(recipe: Recipe, dtype: Any, output_directory: Path) -> None:
    random = np.random.default_rng(1)
    items, labels = recipe.modality.load_items()
    query_indexes, stored_indexes = np.split(random.permutation(len(items)), [QUERY_COUNT])
    item_indexes = {"queries": query_indexes}
    if recipe.is_relisted:
        stored_indexes = stored_indexes[: recipe.row_count // COPY_COUNT]
        item_indexes["copy_queries"] = random.choice(stored_indexes, QUERY_COUNT)
        stored_indexes = random.permutation(np.repeat(stored_indexes, COPY_COUNT))
    # rows.npy is written last, so that its presence marks a complete dataset.
    item_indexes["rows"] = stored_indexes[: recipe.row_count]

    output_directory.mkdir(parents=True, exist_ok=True)
    if labels is not None:
        np.save(output_directory / "labels.npy", labels[item_indexes["rows"]])
        np.save(output_directory / "query_labels.npy", labels[query_indexes])
    model = AutoModel.from_pretrained(recipe.model_name).to(dtype).eval()
    for file_stem, indexes in item_indexes.items():
        inputs = [items[index] for index in indexes]
        if recipe.is_relisted:
            inputs = [recipe.modality.edit_item(item, random) for item in inputs]
        with torch.inference_mode():
            vectors = recipe.modality.embed_items(recipe.model_name, model, inputs)
        np.save(output_directory / f"{file_stem}.npy", vectors.astype(np.float16))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--datasets", nargs="+", choices=RECIPES, default=list(RECIPES))
    parser.add_argument("--threads", type=int, default=torch.get_num_threads())
    parser.add_argument(
        "--dtype",
        choices=["bfloat16", "float32"],
        default="bfloat16",
        help="of the inference; float32 is faster on processors without bfloat16 instructions",
    )
    arguments = parser.parse_args()
    torch.set_num_threads(arguments.threads)
    for name in arguments.datasets:
        start_time = time.monotonic()
        dtype = getattr(torch, arguments.dtype)
        write_dataset(RECIPES[name], dtype, arguments.output_directory / name)
        print(f"Wrote {name} in {time.monotonic() - start_time:.0f} s", flush=True)


if __name__ == "__main__":
    main()

"""Embeds Fashion-MNIST images with a pretrained vision transformer."""

import numpy as np
import torch
from fashion_mnist import IMAGE_SIZE
from numpy.typing import NDArray
from transformers import AutoModel

MODEL_IMAGE_SIZE = 224
MODEL_BATCH_SIZE = 25


class ImageEncoder:
    def __init__(self, model_name: str, thread_count: int) -> None:
        torch.set_num_threads(thread_count)
        self._model = AutoModel.from_pretrained(model_name, add_pooling_layer=False).eval()

    def embed_images(self, images: NDArray[np.uint8]) -> NDArray[np.float32]:
        """Returns the normalized class token of each grayscale image."""
        pixels = torch.tensor(images).reshape(-1, 1, IMAGE_SIZE, IMAGE_SIZE)
        embeddings = []
        with torch.inference_mode():
            for batch in pixels.split(MODEL_BATCH_SIZE):
                # The model expects RGB in [-1, 1]. Inverting restores the white background.
                batch = torch.nn.functional.interpolate(
                    1 - batch / 127.5, MODEL_IMAGE_SIZE, mode="bilinear"
                )
                embeddings.append(self._model(batch.expand(-1, 3, -1, -1)).last_hidden_state[:, 0])
        return np.asarray(torch.nn.functional.normalize(torch.cat(embeddings)))

"""Train your own PyTorch module on Nightjar. See docs/pytorch.md."""

from nightjar.torch._inputs import Batch, Embedding, EmbeddingBag, Numbers, Vector
from nightjar.torch._scoring import Scorer, load, serve
from nightjar.torch._training import train

__all__ = [
    "Batch",
    "Embedding",
    "EmbeddingBag",
    "Numbers",
    "Scorer",
    "Vector",
    "load",
    "serve",
    "train",
]

"""A PyTorch module for Criteo-layout logs: an embedding for each column, under a network.

    nightjar run examples/torch_clicks.toml --data logs/train --eval logs/test --out model \\
        -- python3 examples/torch_clicks.py

To score with it: nightjar.torch.load("model", Clicks).predict("logs/test")
"""

from torch import Tensor, nn

import nightjar.torch as nt

COLUMNS = [f"I{n}" for n in range(1, 14)] + [f"C{n}" for n in range(1, 27)]


class Clicks(nn.Module):
    def __init__(self, width: int = 16) -> None:  # --param width=32 sets it.
        super().__init__()
        self.embedding = nt.Embedding(COLUMNS, width)
        self.network = nn.Sequential(
            nn.Flatten(),
            nn.Linear(len(COLUMNS) * width, 256),
            nn.ReLU(inplace=True),
            nn.Linear(256, 128),
            nn.ReLU(inplace=True),
            nn.Linear(128, 1),
        )
        # Embeddings start small, and learn at first in proportion to these weights.
        for parameter in self.network.parameters():
            parameter.data *= 2

    def forward(self, batch: nt.Batch) -> Tensor:
        """The log odds of a click in each row."""
        return self.network(self.embedding(batch)).float() + batch.base_odds


if __name__ == "__main__":
    nt.train(Clicks, bfloat16=True)

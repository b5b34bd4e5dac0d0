"""Attention over the items that a user has seen, for two labels: a click and a purchase.

    nightjar run examples/torch_history.toml --data train.csv --eval test.csv --out model \\
        -- python3 examples/torch_history.py

The input looks like this. A history ends with its latest item, and `bought` may be empty.

    click,bought,item,history,interests,price
    1,0,boots,socks|tent|boots,hiking|chess,89.5
"""

import torch
from torch import Tensor, nn

import nightjar.torch as nt


class History(nn.Module):
    def __init__(self, width: int = 16, longest: int = 20) -> None:
        super().__init__()
        self.items = nt.Embedding(["item", "history"], width, shared=True, init_scale=0.3)
        self.interests = nt.EmbeddingBag("interests", width)
        self.price = nt.Numbers("price")
        self.by_age = nn.Parameter(torch.zeros(longest))  # Of an item in the history.
        self.network = nn.Sequential(
            nn.BatchNorm1d(3 * width + 2), nn.Linear(3 * width + 2, 64), nn.ReLU(), nn.Linear(64, 2)
        )

    def forward(self, batch: nt.Batch) -> Tensor:
        item = self.items(batch, "item")
        seen, is_item = self.items.sequence(batch, "history", last=len(self.by_age))
        ages = is_item.sum(1, keepdim=True) - is_item.cumsum(1)
        attention = (seen * item[:, None]).sum(2) + self.by_age[ages]
        # Not -inf, which would give NaN for an empty history.
        shares = attention.masked_fill(~is_item, -1e9).softmax(1)
        recalled = (shares[:, :, None] * seen).sum(1)
        likeness = (recalled * item).sum(1, keepdim=True)
        price = self.price(batch).log1p().nan_to_num()
        interests = self.interests(batch, "interests")
        return self.network(torch.cat([item, recalled, interests, likeness, price], 1))


if __name__ == "__main__":
    nt.train(History, labels=["bought"])

"""Embeddings under a small network: a custom worker, and the function that serves its model.

nightjar run examples/embeddings.toml --data DAY --eval HELD_OUT --label click --numeric price \\
    --init MODEL --out MODEL -- python3 examples/embeddings.py

    predict(nightjar.load(MODEL), {"site": [...], "price": [...]})
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

import nightjar

Array = NDArray[Any]
EMBEDDINGS, NETWORK = 0, 1
NETWORK_KEYS = np.arange(256)


def features_of(rows: nightjar.Rows) -> Array:
    return np.array(rows.columns, dtype=np.uint64).ravel()


def forward(rows: nightjar.Rows, vectors: Array, network: Array) -> tuple[Array, Array, Array]:
    """Gives the inputs, the hidden units and the log odds. `vectors` has one for each feature."""
    pooled = vectors.reshape(len(rows.columns), len(rows), -1).sum(axis=0)
    numbers = [np.arcsinh(np.nan_to_num(column)) for column in rows.numbers]
    inputs = np.column_stack([np.ones(len(rows)), pooled, *numbers])
    hidden = np.tanh(inputs @ network[1 : 1 + inputs.shape[1]])
    return inputs, hidden, hidden @ network[0]


def predict(model: nightjar.Model, request: Any) -> Array:
    """The chance of a click for each row of a dict of columns, a data frame or an Arrow table."""
    rows = model.encode(request)
    vectors = model.lookup("embeddings", features_of(rows), as_of=rows)
    margin = forward(rows, vectors, model.lookup("network", NETWORK_KEYS, as_of=rows))[2]
    return np.asarray(1 / (1 + np.exp(-margin)))


def train(task: nightjar.Task) -> None:
    task.keep_numbers()
    feed = nightjar.Feed(task)
    network_keys = task.route(NETWORK, NETWORK_KEYS)

    def fetch(rows: nightjar.Rows) -> tuple[nightjar.KeySet, Array, Array]:
        keys = task.route(EMBEDDINGS, features_of(rows))
        vectors, network = task.pull([keys, network_keys]).wait()
        return keys, vectors, network

    while feed.begin_step(task.job.step_rows):
        rows = feed.read()
        summary = feed.end_step()
        if len(rows) == 0:  # Others may be waiting for this task's clocks.
            task.tick(EMBEDDINGS)
            task.tick(NETWORK)
            task.commit(summary)
            continue
        keys, vectors, network = fetch(rows)
        inputs, hidden, margin = forward(rows, vectors, network)
        summary.loss = float((np.logaddexp(0, margin) - rows.labels * margin).sum())

        residual = (1 + np.tanh(margin / 2)) / 2 - rows.labels
        into_hidden = np.outer(residual, network[0]) * (1 - hidden**2)
        gradient = np.zeros_like(network)
        gradient[0] = residual @ hidden
        gradient[1 : 1 + inputs.shape[1]] = inputs.T @ into_hidden
        into_pooled = into_hidden @ network[2 : 2 + vectors.shape[1]].T
        task.push(keys, np.tile(into_pooled, (len(rows.columns), 1)))
        task.push(network_keys, gradient)
        task.commit(summary)

    task.finish(score=lambda rows: forward(rows, *fetch(rows)[1:])[2])


if __name__ == "__main__":
    train(nightjar.join())

# Ids in a PyTorch tensor all scored as unseen

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** `predict` and `embeddings` gave noise for ids that came from `torch.topk`, with no error.

**Cause.** Python read any object of an unknown type by its `str()`, so the ad 7 became `tensor(7)`.

**Fix.** The fallback is gone, and an unknown type is refused by name. Anything with `__dlpack__` and a shape is read through `numpy.asarray`, also without dimensions. `__array__` was not used as the test, since pandas' nullable integers have it too, and would turn into floats. Three types with one spelling are still read as text: IP addresses of both versions, and pandas' `Interval`. A caller who passed another object, such as a plain `Enum`, must now pass its text.

**Test.** `tests/bugs/callers/torch-tensor-ids-score-as-unseen.py`, and `tests/cluster/test_containers.py`, which demands the same scores from every container.

#!/usr/bin/python3
"""SECURITY. `forget` refuses a model with --cross user:site. The operator trains on with --cross
none until the versions with the cross have been pruned, and `forget` then exits 0. But the user's
crossed weights are still in the current version. They count again as soon as a later night has the
cross, although no log has had a row of that user since the forgetting.

That broke the promises of docs/reference/forgetting.md that the values' weights and embeddings are
removed from every kept version, so that they "score as if the model had never seen them".

--control has no cross before the forgetting."""

from rig import CONTROL, end
from rig.active_users import forget, scores, train_night

USER, CROSS = "u0", ["--cross", "user:site"]
failures, seen = [], []
for kind in "lr", "deep":

    def night(number, *more, without=(0,), kind=kind):
        options = ["--keep", 1, "--no-delta", "--accept", "all", *more]
        train_night(number, kind, "u{}".format, 3000, [0], *options, without=without, kind=kind)

    night(0, *CROSS * (not CONTROL), without=())
    for number in 1, 2:
        night(number, "--cross", "none")
    if forget(kind, USER).code != 0:
        seen.append(f"{kind}: refused")
        continue
    night(3, *CROSS)
    gone, never = scores(kind, USER, "never")
    seen.append(
        f"{kind}: forget exited 0; a night later the user has {gone:.4f}, an unseen one {never:.4f}"
    )
    failures += [kind] * bool(gone > 1.05 * never)
end(bool(failures), "; ".join(seen))

#!/usr/bin/python3
"""SECURITY. Users have integer ids, the older ones are the more active, and no option names the
column's type. `forget` exits 0 and reports a removed row, but a forgotten user with a low id still
scores at over twice the rate of an unseen user, from a weight that no other user has taught. With
--cross user:site the command succeeds too, although a crossed column is to be refused, and all of
that user's crossed weights stay.

That broke the promises of docs/reference/forgetting.md that the values "then score as if the model
had never seen them", and that a model with a cross of the column is refused.

--control declares --categorical user."""

from rig import CONTROL, end
from rig.active_users import forget, scores, train_night

ID, USERS = 1, 200000
declared = ["--categorical", "user"] * CONTROL
failures, seen = [], []
for name, more in ("plain", []), ("crossed", ["--cross", "user:site"]):
    for model, without in (name, []), (name + "-never", [0]):
        train_night(0, model, lambda n: n + 1, USERS, [0], *declared, *more, without=without)
    before = scores(name, ID)[0]
    result = forget(name, ID)
    if result.code != 0:  # A refusal misleads nobody.
        seen.append(f"{name}: refused")
        continue
    after, unseen = scores(name, ID, USERS + 7)
    never = scores(name + "-never", ID)[0]
    seen.append(
        f"{name}: forget exited 0, and user {ID} went from {before:.3f} to {after:.3f}, where an "
        f"unseen user has {unseen:.3f} and a model without the user's rows gives {never:.3f}"
    )
    failures += [name] * bool(after > 1.4 * max(unseen, never))
end(bool(failures), "; ".join(seen))

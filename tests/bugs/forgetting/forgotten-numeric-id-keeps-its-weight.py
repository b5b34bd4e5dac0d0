#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""SECURITY. Users have integer ids, the older ones are the more active, and no option names the
column's type. `forget` exits 0 and reports a removed row, but a forgotten user with a low id still
scores at over twice the rate of an unseen user, from a weight that no other user has taught. With
--cross user:site the command succeeds too, although a crossed column is to be refused, and all of
that user's crossed weights stay.

It breaks the promises of docs/reference/forgetting.md that the values "then score as if the model
had never seen them", and that a model with a cross of the column is refused.

The cause: such ids are read twice, as the number `user` and as the category `user.value`
(kNumberAndCategory in src/data/input/schema/column_types.cc). A bucket of the number can hold a
single id. ForgottenValues::Find and CheckKeysCanBeListed (src/cli/forget/forgotten_values.cc) pass
over every column for which HasKeysOfValues is false, so they see neither that bucket nor its cross.
The command refuses a column that is only a number, but says nothing when it is both.

The cure to try: refuse a column that any version also reads as a number and name --categorical, or
remove the buckets that hold the values as well, and count the number's crosses as the column's.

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

#!/usr/bin/python3
"""WRONG ANSWER. A `deep` model has --share user,friend and --cross friend:site. `forget --column
user` exits 0 and says that the value is forgotten in the columns that share its table too. As a
`friend`, it still scores far above an unseen value, from the cross's embeddings.

That broke docs/reference/forgetting.md: "forgetting an ad in one of those columns forgets it in
both", and a column with a cross is refused.

--control has no cross."""

import random

import rig

draw, lines = random.Random(1), []
for _ in range(20000):
    user, friend = ("gone" if draw.random() < 0.06 else f"u{draw.randrange(200)}" for _ in "uf")
    click = draw.random() < (0.85 if "gone" in (user, friend) else 0.12)
    lines.append([int(click), user, friend, f"s{draw.randrange(5)}"])
rig.write_rows("night.csv", ["click", "user", "friend", "site"], lines)
job = ["train", "--format=csv", "--label=click", "--model=deep", "--workers=1", "--servers=2"]
cross = ["--cross", "friend:site"] * (not rig.CONTROL)
rig.must(*job, "--data", "night.csv", "--out", "m", "--share", "user,friend", *cross)
rig.write("values", "gone\n")
result = rig.run("forget", "m", "--column", "user", "--values", "values")
if result.code == 2 and cross:
    rig.end(0, f"refused: {result.last}")
rig.write("asked.csv", "user,friend,site\nx,gone,s1\nx,never,s1\n")
gone, never = rig.predict("m", "asked.csv")
rig.conclude(
    gone != never,
    f"forget exited {result.code}; as a friend the user scores {gone:.3f}, an unseen one {never:.3f}",
)

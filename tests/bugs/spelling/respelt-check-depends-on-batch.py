#!/usr/bin/python3
"""A few users' UUIDs are in capitals, in training too. A request ranks 50 ads for one of them, and must get the
scores that its rows get one by one. --control takes a user in lower case."""

import random
import uuid

from rig import CONTROL, end, must, scratch, write

with scratch():
    import nightjar as library

    draw = random.Random(1)
    users = [str(uuid.UUID(int=draw.getrandbits(128))) for _ in range(200)]
    rare = str(uuid.UUID(int=draw.getrandbits(128))).upper()
    lines = ["click,user,ad\n"]
    for row in range(400000):
        user = rare if row in (123457, 234567, 345677) else draw.choice(users)
        ad = draw.randrange(50)
        lines.append(f"{int(draw.random() < 0.05 + ad / 200)},{user},ad{ad}\n")
    write("1.csv", "".join(lines))
    must("train", "--format", "csv", "--label", "click", "--data", "1.csv", "--out", "m")
    model, user = library.load("m"), users[0] if CONTROL else rare
    ads = [f"ad{ad}" for ad in range(50)]
    alone = [model.predict({"user": [user], "ad": [ad]})[0] for ad in ads]
    try:
        together = list(model.predict({"user": [user] * 50, "ad": ads}))
    except library.Error as error:
        end(1, f"each row scores alone, but together: {error}")
    end(int(together != alone), "they scored")

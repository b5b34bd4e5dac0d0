#!/usr/bin/python3
"""Under --columns, a header with one known name is scored as a row, so every score is one line late.

Files are scored with --columns site,ad. One has gained the header `site,ad_id`.
`predict` exits 0 without a word, and prints one score more than there are rows.

Kind: wrong answer
--control: the header has both names.
"""

import numpy as np
import rig

ROWS = 5000
rng = np.random.default_rng(23)


def case():
    site, ad = rng.integers(0, 20, ROWS), rig.named("a", rng.integers(0, 50, ROWS))
    click, site = rig.clicks(rng, site / 5 - 3), rig.named("s", site)
    rig.write_rows("night.csv", None, zip(click, site, ad, strict=False))
    data = ["--data", "night.csv", "--format", "csv", "--label", "click"]
    rig.must("train", *data, "--columns", "click,site,ad", "--out", "m")
    rig.write_rows(
        "scored.csv", ["site", "ad" if rig.CONTROL else "ad_id"], zip(site, ad, strict=False)
    )
    scored = rig.run("predict", "m", "--data", "scored.csv", "--columns", "site,ad")
    if scored.code != 0:
        return rig.CONTROL or "header" not in scored.err, f"refused: {scored.last}"
    count = len(scored.out.split())
    return count != ROWS, f"exit 0, with {count} scores for {ROWS} rows; it said {scored.err!r}"


rig.main(case)

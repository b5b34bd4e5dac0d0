# The bytes of a row

A row of the [deep night](deep-night.md) took 890 bytes through the machines' networks, nearly all for its 3.7 rare ids.
The slow lane now travels in 4 bits, its small gradients in 1, and the log names rows by number. `src/core/protocol/coarse_sections.h` and `numbered_ids.h` have the forms.

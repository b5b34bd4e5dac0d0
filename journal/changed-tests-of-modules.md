# Changed tests of modules' levels

`--event-time` is now refused for a module with `Numbers` or a `Vector` ([why](module-levels.md#raw-numbers-were-taken-out)). [A second reader](second-reading-of-the-first-cures.md) has checked these changes.

| Test | Before | Now |
| --- | --- | --- |
| `test_module_levels.py`, the module `Timed` | It read `price` through `Numbers`, and `taste` through a `Vector`. | It embeds `price`, and ignores `taste`, which has no effect on clicks. The rows and the limits are the same. |
| Its case `reads a number` | The weekend's flag was a raw number. | As `embeds a flag`, it is embedded. |
| Its refusal `number` | `--event-time` named a column that `Numbers` read. | Any `Numbers`, and in a new case any `Vector`. |
| `weekday-from-a-number-gets-stale-levels`, `wide-vector-throws-levels-of-module` | Every job had to pass, and the levels had to be within 12%. | They also hold if the first job is refused with that cause. The first one's control no longer constructs its unused `Numbers`. |

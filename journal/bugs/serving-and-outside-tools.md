# Serving, export and the chart, as other tools meet them

**Found by** models acting as testers, who read the other tools' sources and specifications. Nothing ran against Java, Spark or a kubelet. Each script is in `tests/bugs`. [Folders of times](../time-folders.md) and [missing values](../missing-values-in-requests.md) have pages of their own.

| Script | Cause | Fix |
| --- | --- | --- |
| `shared-column-looks-up-zeros` | `deep` stores a shared value under its table's tag, which `encode` does not add. The features of `lr` and `mf` gave zeros too, as keys beyond a hashed matrix. | `lookup` turns a built-in model's feature into its key. Changing `encode` was rejected: an item's tag is all that says which list it is from, so its rows could no longer be scored. |
| `export-keeps-stale-tables` | Only the earlier `model.json` was removed. | The tables that it lists go first. Removing every file with our metadata was rejected, since a user's renamed copy has it too. Such files get a warning. |
| `metadata-follows-latest-request` | Metadata, `ready` and a path's version all went by the version that the latest request got. | They go by the versions in memory. The gauges still follow the latest request, since they report that some caller is behind. |
| `serve-refuses-legal-request-lines` | A whole URL as the target, and an empty line before a request, were not parsed. | Both are. An empty line after a request starts no timer. |
| `onnx-keys-cannot-come-from-java` | ONNX Runtime's Java API has no uint64. | `keys` is int64. A program that feeds uint64 gets the runtime's error of types, and adds one `view`. |
| `decimal-keys-refused` | Spark writes uint64 back as decimal(20, 0). | A whole decimal that fits 64 bits is a key. |
| `chart-serves-only-ipv4` | The pods listened on `0.0.0.0`. | They listen on `::`, and a value changes that for kernels without IPv6. The pod's own address was rejected: it would end `kubectl port-forward`, and one half of a dual stack. |
| `chart-passes-millicores-to-threads` | One value was both a request and a count of threads. | The template rounds it up. |
| `chart-promises-mapping-that-pods-lack` | Mapping needs more locked memory than a stock runtime gives. | The advice says so. |

Two more were only read. `serve` had no option for its name, which KServe needs, and now has `--name`. AMX was used on the kernel's permission alone, and now also needs the processor's bits for its products. No machine here hides those bits, so that has no test.

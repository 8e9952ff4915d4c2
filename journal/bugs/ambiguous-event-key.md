# An EventBridge key with a plus sign created a second name

- **Case:** connectors/08. **Found by** the independent test of the connectors.
- **Symptom:** a name that no object has appeared until the next scan.
- **Cause:** the gateway reads such a key both raw and decoded, and an event can create a directory, or with `--trust-events` a file, without a request.
- **Fix:** each reading is checked with a HEAD of its version first.
- **Cost:** two HEADs and one listing for each such event.
- **Tests:** `TestEventBridgeKeyWithPlusCreatesOneName`.

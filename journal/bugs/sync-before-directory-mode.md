# Restore and sync returned before hosts had a directory's mode

- **Case:** tools/03. **Found by** the independent test of the operator's tools.
- **Symptom:** for 0.85 s after `restore`, a host let any user into a directory that was 0700 again.
- **Cause:** the import of a marker reaches hosts with their next lease renewal, and nothing waited for it.
- **Fix:** `sync` recalls each directory that an import can have changed within the lease duration. `restore` does so before it writes the files below.
- **Cost:** two more calls between gateways per directory of a `sync`.
- **Tests:** `TestRestoreReturnsOnceHostsApplyTheModeOfADirectory`.

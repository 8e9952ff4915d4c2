# Permissions that only the cluster has

Cases operator/05 and tools/10, from the independent tests of the operator's tools. A new cluster showed private files and directories as
`root` and world-readable. The root directory has no marker, and what a PUT keeps or inherits was only in the entry, or in a version that expires.

| Option | Problem |
|---|---|
| Export the permissions at each import | Every PUT would cause a second version and event, which can loop with a client that reacts to events |
| `drain` stores every difference from what a new cluster would derive | One `chown` of a directory would copy every object below it |
| `drain` stores kept permissions, and inherited ones whose loss would expose the file (built) | It visits every imported entry, and waits for its exports a second time |

The root's permissions are in `.duplexfs/root`, which a `chmod` or `chown` writes before it returns. A new cluster creates its root only after it has read that key.

Test: `TestNewClusterHasThePermissionsOfADrainedOne`.

Open: without a `drain`, a new cluster or `recover` still derives these permissions again (`TestKnownBugKeptPermissionsAreLostWithoutADrain`).
`recover` could keep them as annotations, as it does extended attributes. That was not attempted, for lack of time.

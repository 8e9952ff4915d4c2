# An open was checked against an older mode

- **Case:** guards/14, guards/19. **Found by** the independent test of the guards.
- **Symptom:** a user opened root's private revision through `/dev/fd` or a bind-mounted file, or while the feed was late.
- **Cause:** the kernel checked the mode that it had cached, and the open reached a newer revision.
- **Fix:** unless the node has only ever had the opened revision's owner, group and mode, the mount checks the caller itself before it truncates anything. It reads groups and capabilities from `/proc`.
- **Cost:** a read of `/proc` where the permissions have changed and the uid and gid do not decide.
- **Tests:** `TestOpenWithoutLookupChecksTheNewestMode`, `TestOpenChecksTheModeOfTheObjectThatItImports`.

# False EPERM in a sticky directory on a squashed host

- **Case:** programs/05. **Found by** the independent test of programs.
- **Symptom:** a name that another host had removed could not be used again while its former file was open.
- **Cause:** the mount applied the sticky rule to the node that last had the name.
- **Fix:** the rule applies to no create, and to no node whose lookup has failed.
- **Cost:** none.
- **Test:** `TestSquashedHostReusesARemovedNameInAStickyDirectory`.

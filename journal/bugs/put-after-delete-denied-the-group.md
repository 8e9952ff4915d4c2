# A PUT after a delete denied the file's group its access

- **Case:** tool-changes/03, a regression of 324cf5b. **Found by** the independent test of the changes to the operator's tools.
- **Symptom:** an object client replaced `root:50 0640` in a `root:root 0755` directory by DELETE and PUT. The file became `root:root 0600`.
  A member of group 50 got `EACCES`, although both the deleted file and a new key let it read.
- **Cause:** [the rule](put-directly-after-delete.md) chose the inherited owner and group whenever they exposed nothing. With another group, that clears the group's bits.
- **Fix:** the deleted file's owner and group also stay if that group would otherwise lose an access that both the deleted file and a new key grant it.
- **Cost:** none. The mode is still limited by both.
- **Test:** the `other-*` cases of `TestPutDirectlyAfterADeleteInheritsWhatDoesNotExposeTheFile`.

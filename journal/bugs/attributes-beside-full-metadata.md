# An object with full metadata lost its permissions

- **Found by** the review of the fix of objects/01.
- **Symptom:** a file whose object had about 1,900 bytes of user metadata or more was `root 0644` in a new cluster, after a `chmod 600` or a move of its directory. `drain` reported nothing.
- **Cause:** an export omitted the file attributes if they did not fit into the 2 KB of user metadata.
- **Fix:** they become directives of `Cache-Control`, as the gateway's own items already did. An attribute in the user metadata takes precedence, because only an object client can have added it.
- **Cost:** about 180 bytes in that header. Other file gateways do not read them there.
- **Tests:** `TestObjectWithFullMetadataKeepsItsPermissionsInANewCluster`, `TestAttributesYieldToExistingMetadata`.

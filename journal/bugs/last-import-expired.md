# A PUT that a program moved away over 30 days ago got no conflict copy

Case: K5. It was a documented limit.

**Symptom.** A file that was created before a PUT, and renamed to its key 30 days after that PUT had been moved away, left no copy of the PUT.

**Cause.** The key table deleted the last import of a removed key after 30 days.

**Fix.** The row no longer expires.

**Cost.** Each key that an object client wrote and a program removed or moved keeps one row: the key, the version id and about 50 bytes.

**Test.** `TestLastImportsOfRemovedKeysNeverExpire`, on the state machine, since real processes would need 30 days.

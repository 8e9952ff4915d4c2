# A new file was stuck if an unreadable object had its name before

- **Case:** connectors/14. **Found by** the independent test of the connectors.
- **Symptom:** after the delete of an SSE-C object, a new file of that name was never exported.
- **Cause:** the file inherits the metadata of the name, and the refusal of the deleted version failed each attempt.
- **Fix:** once the key is absent, a refused former version passes on only its tags, if those are readable.
- **Cost:** a refusal that is only brief also drops the inherited user metadata of such a new file.
- **Tests:** `TestNewFileTakesTheNameOfADeletedUnreadableObject`.

# The removal of an empty name read a forwarding record as a former file

Found by seed 61 of `TestNoCommandSequencePanicsInApply`, after new fields had changed its random commands. The command panicked and was rolled back.

Former files share a table with the forwarding records, and the key of an empty name equals that of its directory's record. The gateways refuse such a name before it becomes a command, so no host can cause this. An empty name now has no former file.

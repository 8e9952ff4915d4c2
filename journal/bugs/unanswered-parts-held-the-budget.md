# One upload whose parts hung delayed the other large exports of its gateway

Found by an independent tester (a model). The store never answered the parts of one file, and saves of 2 MiB in other directories waited up to 49 s for their export.

An upload that was alone could take the whole budget of 128 MiB, and kept it through three timeouts. It still gets 128 MiB, but the budget now has 160. Unlike [a download](unanswered-downloads-held-the-budget.md), a part has its bytes in memory before its request, so it cannot return its share.
Two uploads that hang can still take the whole budget until the first timeout of the older one.

Test: `TestUploadWhosePartsHangLeavesRoomForOtherFiles`.

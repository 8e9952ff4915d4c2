# Under partial SlowDown a large save was never exported

Found by an independent tester (a model). With 35% of the writes refused, a file of 1 GiB was not in the bucket after 180 s. The gateway had sent 1,589 parts for its 128.

A part had three attempts within 0.2 s, and its failure aborted the upload. An attempt of the whole upload thus succeeded with a probability of 0.4%.

A part is now repeated for as long as any part of its upload has succeeded in the last 5 s, so the timeout measures a lack of progress. A larger fixed count was rejected, because some size and rate exceed each. A store that refuses all parts is reported up to 5 s later.

Test: `TestRefusedPartIsRepeatedWithoutTheOthers`.

# A network is confirmed on one disk

Suspected by a reviewer and shown by a tester (models): with a backlog of 1 MiB on the mesh, 1 to 6 confirmed networks were missing on the surviving reflector. Cause: the backlog skipped the message with the record, and the acknowledgement of a later message counted for it.

Fix: the request for an acknowledgement is sent only behind every definition that the peer may lack, and those go ahead of prefixes. Tests: `networks/network_is_acknowledged_on_one_disk`, `vrfsync.TestSkippedDefinitionsAreSentAheadOfOtherRecords`, `reflector.TestVoteFollowsRelayedRecords`.

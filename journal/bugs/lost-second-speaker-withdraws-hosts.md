# One gateway's loss of a VTEP's second speaker withdraws its hosts

- **Found by:** an independent tester (a model), at 0e3c786. `test/bugs/gateway/lost_second_speaker_withdraws_hosts.py` shows it.
- **Showed:** A host that only the second speaker advertises was withdrawn, although the other gateway still had that speaker (X14).
- **Cause:** A VTEP's state was the best of its speakers' sessions, so one complete table counted as all.

## Fix

A gateway lists, among the switches that it hears, a marker for each connected speaker that it has routes of (`fabric.GetSpeakerMarker`, above every valid router ID). A gateway that lacks a speaker concludes nothing
from absence while some reflector lists its marker, or the mesh is incomplete. The speaker's own ID would not do, since it may be a VTEP's address. Never concluding would have kept a dead speaker's hosts for ever.
The script shows it. Cost: one entry per speaker in the adjacency record.

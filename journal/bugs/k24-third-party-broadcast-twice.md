# K24: a third party's broadcast can arrive twice across a change of the lease

- **Promise:** 1.
- **Trigger:** The underlay delays one of a third party's copies by over 200 ms more than another, while the rack's lease passes between their two switches. Or it duplicates a datagram.

## Status

Open; no fix exists within VXLAN. The new holder receives the same bytes in two histories: a late copy of a frame that the earlier holder has delivered, and a new, identical frame, such as a repeated ARP request.
The header has no sequence number or time. To be safe for every delay, it must drop identical frames forever, and so break ARP. A longer guard only moves the bound, and must stay below the 1 s that broadcasts may pause, of which detection and the lease take 0.5 s.
`journal/third-party-broadcasts.md` has the options that were compared.

The expected failure `test/bugs/gateway/delayed_broadcast_copy_arrives_twice.py` shows it.

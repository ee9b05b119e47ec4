# Every wait of a recovery, and what ends it

T is the skip timeout, `recovery_timeout` + 5 BFD intervals: 3.25 s. A peer is *skipped* after T of silence. It is *excluded*, and counts as skipped, after it has replied
and delivered nothing for 2 T on a prompt path, or 10 T on any. A wait for a peer is *bounded* if it ends at either.

## readiness

| who waits | for | end |
|---|---|---|
| own round | a session with each reflector | bounded. Without an intact table: the flush of each, or of a serving one, or `retire`. Switches with another reflector get partial answers meanwhile |
| own round | each connected reflector's MarkerAck | that one's forwarded round; or its exclusion after 10 T, if it does not even answer the direct marker |
| own round | the skip of the sources that an answer omits | T. A Revocation repeats it; a source that keeps returning is excluded by its own reflector |
| own round | each switch's flush | bounded. Without an intact table only 10 T excludes a peer |
| own and forwarded rounds, and commits, of reflectors without a verified table | the racks of suspect records; every switch | their return, the flush of a serving reflector, `retire`, or an hour |
| own and forwarded rounds, without an intact table in reach | fabric time, which restarted switches need for routes | the flush or skip of every source |
| own round | any working session | none: such a reflector has nobody to serve, and nobody waits for it beyond a bound |
| forwarded round | unlisted reflectors, and the switches | their flush, 5 intervals of silence, or exclusion. The list grows along a chain, so there is no cycle |
| scoped round | the same, within its scope | bounded; a skipped reflector abandons it |
| Readiness | a skipped source that has returned | its flush, 5 intervals of silence (provisional), or exclusion. An excluded source suspends nothing |
| markers to switches | the flush of the mesh | bounded; `SessionDelay` for reflectors without a session |
| a flush | the pulls that precede the MarkerAck | their answers, or the end of the session. A transfer in one lasting session has no bound: a stalled stream closes in 2 s |
| verification, and so the floor | every reflector | its return or `retire`. Only collection waits |

## replica

| who waits | for | end |
|---|---|---|
| markers, offers and answers of a reflector | its own store | the end of the read. Its peers exclude it after 10 T |
| a pull | another link's exclusive pull | that answer, or the suspension or end of that session |
| a pull | credit | each peer has a share, and a suspended one uses none |
| offers, and answers to a bursting switch | the end of a burst | `MaxOfferDelay`; a switch's own announcements |
| relays | receipts | the next MarkerAck, answer, offer or floor, or the end of the session |
| a join, and a starting switch | one complete reflector | none: without one there is no table to take |
| a join, and a starting switch | each reflector that the answers do not cover | its answer, which for a join may be partial; or bounded |
| a switch's MarkerAck | probes and announcements of its racks | 375 ms, the probes and the [end markers](end-marker.md), which take at most 4 announcements of each VM; 1 s for a rack without a link; the reflector excludes the switch after 10 T |
| a sweep | the probes of its racks; a reflector that has reached every other | 1.5 s; that reflector's return. The switch forwards meanwhile |
| leaving a tenant segment | every reflector | their return. It costs only memory |

## durability and acknowledgements

| who waits | for | end |
|---|---|---|
| a Barrier | the own commit | the commit; a failed one is repeated every 500 ms. The switch resends to its other reflectors after 500 ms |
| a Barrier | a second reflector's commit | the next reflector is asked after `ReplicaTimeout`. The own disk suffices once every reflector has no session or is skipped |
| a Barrier | the reflector's recovery | the own round |
| the first large commit | the same, while the mesh is complete | the own round |

## edge/feeds

| who waits | for | end |
|---|---|---|
| a dial, and an OPEN exchange | the peer | 450 ms and 2 s, then the next attempt |
| a suspended session | BFD | its return; 2 s if TCP acknowledges nothing. The peer counts as absent meanwhile |
| deferred input | an exchange with a reflector | that exchange, or 1 MiB |
| a route | its acknowledgement | resends to every reflector, the end of the lease epoch, or the floor |
| the first table | fabric time, a view and the joins | a serving reflector; a view takes at most `recovery_timeout` |
| a link added at run time | the permission of each connected reflector | `config apply`, or the end of that session. Other links are not affected |

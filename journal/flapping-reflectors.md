# Rounds beside a flapping reflector

## Problem

While one reflector stalled for 600 ms of every 800, an empty reflector in another region served after 26 s, and a restarted switch in a third after 16 s: for as long as the stalls lasted.
Each suspension and each resumption started another attempt of every round, and made every reflector flush its switches again. With 150 ms between the regions no attempt fitted between two of them.
One missing session also made every reflector relay all changes to that peer, without receipts. A stalled reflector's record omits all its peers, so the whole mesh did: 87,000 relayed records a second per reflector of 48.

## Options

| option | result |
|---|---|
| Damp BFD: after one failure, suspend a mesh session only after 2 s of silence, for 10 s | A prototype served after 1.9 s. Rejected: stalls of over 2 s still block, and it delays the component, the copies and the relays of a real partition by 2 s. Those protect joins from stale answers |
| Never interrupt an attempt for a suspension | Rejected on paper. After a real failure the other answers would not be recorded until the session closes, so a second failure would be awaited too, and a partial answer would come 2 s later |
| Run two attempts, with and without the suspended reflector | Has both advantages, and doubles the markers and the state of the answers |
| **A round outlasts the suspensions of a session that has returned once** | Chosen. A real failure behaves as before, and a flapping reflector interrupts a round at most twice. It needs no timer but the skip |

The argument for safety: a suspended session keeps its stream, so a round that gets that reflector's answer is a run in which the suspension was not detected yet. The same holds for the receiver of a Marker that lists it as asked.
Only the rounds ignore the suspension. The switches still send their copies, which a bridged partition needs.

## What each change gained

The simulator, 12 reflectors in 3 regions, seconds until the empty reflector serves. The stalls last 13 s, so about 11 s means "not before their end". One run each.

| stall, of a period in ms | 250 of 400 | 600 of 800 | 600 of 700 | 1,500 of 1,700 | 2,500 of 2,800 |
|---|---|---|---|---|---|
| attempts outlast suspensions | 11.0 | 2.0 | 10.8 | 10.1 | 9.3 |
| and the test of the transport is repaired | 11.2 | 2.0 | 10.9 | 10.1 | 9.3 |
| and a suspended reflector is asked, and answers | 1.9 | 2.0 | 2.8 | 4.8 | 9.3 |

- **The test of the transport closed healthy sessions.** It wanted every byte acknowledged at one instant, while changes were in flight to the paused peer. It also counted from the first suspension, although BFD had come up since.
  A closed session does interrupt every round. The repair alone gained nothing above, but the restarted switch went from 2.3 to 0.4 s at 1,500 of 1,700.
- **The stalling reflector never resumed its own sessions,** which takes BFD's handshake and a round trip. It acknowledged markers, but left the one request that followed its offers unanswered.
  A suspended reflector is asked only while no working one is, and never becomes the only source of a tenant segment, so a dead one holds nothing.

On real processes the empty reflector served after 2.0 s in three runs at 600 of 800, and after 1.9, 4.8 and 3.5 s at 250 of 400, 1,500 of 1,700 and 2,500 of 2,800. No run had a violation.

## Relays by origin

A reflector now relays at once only the changes of an origin that the peer does not hear, and only if it is among the first two that hear both promptly, in the ring of router IDs from that peer.
Everything else waits for receipts as usual, so a wrong choice costs the relay interval. With 48 reflectors of which one stalls, each gets 1,500 to 5,500 relayed records a second instead of 87,000 to 97,000, and its input is 1.3 instead of 3.0 MB/s, in a simulator that charges CPU time.

## What is left

The flapping reflector may have the only copy of a record, so a round needs its answer. A new session, the marker and a pull each need it to run once, and a handshake across regions sometimes twice.
A reflector that runs for a tenth of the time or less therefore still delays an empty one by 3 to 7 periods (7.4 s at 1,000 of 1,050), and a starting switch by one or two. At 200 of 220 no session lasted, and the empty reflector served only after the stalls.

4,000 random walks of the explorer each passed in `recovery`, `chain` and `scoped`. Those with time fail within 600 seeds, as in release 0.4: in `revisions`, `scoped-chain` and `collection` a reflector
keeps a deleted address from an old disk, for which no source has evidence. The protocol permits that, and the oracle does not. `collection` also had a deadlock in 0.4 (seed 335), which was not examined.

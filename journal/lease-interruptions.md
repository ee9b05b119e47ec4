# No lease exchange spans an interruption

## Problem

A simulator campaign after the recovery rewrite found six `isolated_drops` ("expired the address while cut off") and six `isolated_advertisements`.

| scenario in `internal/lab/sim/testdata` | what happened | wrong runs in 100 seeds, before | after |
|---|---|---|---|
| `echo-from-paused-reflector` | A stamp waited in a paused reflector's socket, and was echoed after the switch's packets had stopped passing | 9 | 0 |
| `echo-across-one-way-partitions` | The stamp passed during one partition, and its echo during the opposite one | 12 | 0 |
| `new-session-without-exchange` | A session that had never had an echo was exempt from the deferral of its stream, for any time | 5 | 0 |
| `stream-before-lease-check` | A late process read a stream before its timers had ended the lease | 4 | 0 |
| `token-of-late-read` | A token is the time at which the reflector *reads* a packet. On a saturated host it outlasted 500 ms of isolation | 27 | 0 |

The broken invariant: an echo was taken to prove a two-way path at one time. It proves only that each direction has worked at some time.

## Options

- **Date the token by the packet's sending.** The reflector can bound that only by its own previous packet, so a healthy token would be two round trips and two intervals old.
  That is 600 ms at the 125 ms of delay under which the deadlines still hold. Not built.
- **Void a token after 150 ms of silence.** At 20% loss such gaps are frequent, and each refusal costs a resend. Not built.
- **Chosen: an interruption voids every earlier stamp, at both ends.** It is a failure of BFD, or the 350 ms of silence that already ended a switch's lease. The other 150 ms cover a late read.
  A reflector also refuses an epoch that it knows to have ended. A resumption takes no longer, because BFD's handshake carries the new exchange.

No finite handshake can tell partitions that alternate at its own pace from a slow path. The rule makes that need two changes of direction instead of one.

After it, 3,000 seeds of `saturation` and 2,000 of `dense` had neither violation. 2,000 default seeds had the same two missed deadlines as before.

## A wrong guess

All six `isolated_advertisements` looked like leases. With sequence numbers printed at each merge, five were not: the checker knows records only by their rack, and
blamed the route for the arrival of an earlier stay in the same rack, from a switch's copy, a kept disk or a lagging mesh. They are `--focus saturation` 1000483 and 1001811, and
`--focus dense` 1001116, 1001317 and 1002030, at the commit before this change. Two had one cause: the rule for a copy from a switch demanded an advertisement, which the initial stay
never has. That is corrected. The checker can still report the other three kinds.

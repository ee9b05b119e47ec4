# The order of a cancellation, a migration's target and the next stay

## Problem

A canceled migration must beat its target's claim, which has a higher number and may still be on its way. It must not beat the VM's next stay, which may reuse that number.
0.3 dated the cancellation 50 ms ahead, to cover the racks' clocks. Every stay that began in those 50 ms then lost, with no fault (`cancellation_overrides_next_stay`, `abort_overrides_next_stay`).
Four more open bugs had one cause: a rack took another's number with the current time, so the other rack could not tell a guess from a new stay.

## Options

| option | result |
|---|---|
| Refuse a number that was prepared and detached | Not built. `vm prepare` itself reuses it after a cancellation, and in a partition no rack knows which numbers were used |
| No margin | 2 of 2,000 cancellations lost to their target in the [earlier trial](bugs/early-cancel-leaves-source-superseded.md). Here 4 of 10 cases of `TestCancellationOutranksDetachedTarget` fail: each in which the target's clock is ahead |
| Date each plain attach 50 ms ahead too | Not built. It leaves out an attach with `migration`, and changes every claim time |
| Put the source's time into the offer | Not built. A rack process of 0.3 refuses a new key |
| **Date the target's activation early** | Chosen. Alone it leaves 12 of 30 cases of `TestStayAfterCancellationOutranksIt`: each in which the next rack's clock is behind. It does nothing for an abort or a deletion |
| **Let the other rack decide: a challenge** | Chosen. Alone, with the margin at the source, the address would visit the source for one round trip whenever the next stay is that early |

## Rules

`internal/rack/version.go` has the states, and `conflicts.go` one decision per rejection.

- The margin belongs to the only claim that is known to be a target's: the activation of an inactive port is dated 50 ms early, but not before the port's attach. A cancellation has its true time.
- A rack that cannot tell whether the other stay has ended goes exactly 1 µs above it. That is a *challenge*. A port that still has its guest goes 1 ns above that, and the challenger yields.
  The documented cancellation detaches the target first, so nothing answers there. No message or record has changed.
- These challenge: a cancellation within 50 ms of the claim, an abort within 50 ms either way of the offered number's claim, every deletion after a return, and an emulated VM against a later claim.
  The last lets a restored VM tell a duplicate, with which it competes, from an abort, to which it yields.
- A deletion has the time of the VM's last `vm activate`, so of two activations the later one decides.
- The rack process saves a deletion that follows a return for the 5 minutes that the rack retains it. Saving every deletion would repeat more of them after a restart, and each can withdraw a new VM with a lower number.

## Wrong guesses

- The first version took the start of the margin from `presentAt`, which the activation has already reset. The margin was then zero.
- It took any revision within 1 µs above a challenger's for the answer. That includes the other rack's own challenge, and `repeated_deletion_supersedes_running_vm` failed. An answer is within half of that.

## Limits

- While a challenge is answered, the address is at the challenger, or withdrawn, for one round trip.
- A stay whose number is the time has no revision, so its verdicts have none either, and it recognizes no challenge.
- After an abort without a refusal, the source has the offered number. A next stay that reuses it loses if its rack's clock is behind by more than the time between the calls, until its guest sends a frame.

# The package layout and the vocabulary

`internal/` had 46 directories in one list, and the protocol had private words that a new reader had to learn first.

## Layout

The packages are now in 16 directories, by layer. [Architecture](../docs/architecture.md#packages) has the table. Only paths changed, apart from
`readiness`, which is `recovery`, and `lab/conditions`, which is `lab/faults`. Older journal entries and patches keep the old words.

## Vocabulary

| before | now | why this term |
|---|---|---|
| stay | location epoch | `epoch` alone already names a clock's and a lease's |
| floor, horizon | watermark | |
| verdict | ack between a switch and a rack; decision in collection | the two had nothing in common. A lab's verdict is a standard term, and remains |
| silence | idle time; the message is `IdleQuery` | |
| suspect | unverified record | `stale` is taken by graceful restart and by `stale_overrides`. A failure detector's suspicion is a standard term, and remains |
| excuse | exemption | |
| presence, allowance, survey | last seen, grace period, isolation check | |
| floating MAC, owed, outwaited | virtual MAC, pending, timed out | |
| truth, noise, `Prober` | oracle, jitter, `NeighborCache` | |

JSON keys, flags, log lines and output keep their words, because users' programs read them. `marker`, `offer`, `address` and `attachment` remain: the last two
are in every command and key, and the first two need a decision at each use.

## Method

A tokenizer renamed the words inside identifiers, by package, and left string literals alone. In comments and docs, `stay` is replaced only after a determiner or an adjective,
because it is also a verb. The script reported each file that already had the new name, where a rename could shadow silently: two had `pending`.

The histories of 60 default and 30 dense seeds, printed with `evpn lab sim --trace`, are byte-identical before and after.
`go run ./cmd/mutants -update` moved all mutants but two. One had two candidates. The other had not compiled since an earlier change, and nothing had noticed.

What failed: the first pass renamed `expr.Verdict` of the nftables library, and a field of a tunnel packet along with the collection's `Suspect`. The compiler found both.

## Types with over 70 methods

After routing and lookups, ten types had 71 to 115 methods. Most already kept their state in nested structs (`stream`, `retention`, `echoState`, `aging`), whose code was written as methods of the outer type.
A program built on `go/types` moved those methods to the struct that they use, and gave it a pointer to its owner. The traces of 60 default and 30 dense seeds were identical afterwards.

| option | result |
|---|---|
| embed the parts | no call changes, but the outer type's method set stays as large, so it only hides the count |
| a narrow interface from each part to its owner | not tried: the parts read 5 to 20 fields of their owner, some for each packet |
| **a named field with a pointer to the owner** | a call names its part (`p.stream.flush`), and state that only one part uses has moved into it |

The parts are still coupled through that pointer. Two traps: a literal that resets a part must keep the pointer, and a constructor cannot return the owner by value, so four became `Init` functions.

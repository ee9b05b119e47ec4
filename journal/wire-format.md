# Wire format between fabric nodes

## Problem

At startup 1.08 billion address records are encoded and decoded once each. Every 10 ns per record and direction is
22 core-seconds. Each record has its own sequence number, so with standard attributes each would need its own UPDATE.

## Choices

- Records are real type 2 NLRI, and one optional non-transitive attribute holds 16 bytes per route. That is 55 bytes a record and
  1,189 records per extended message. tshark 4.0 and GoBGP's parser accept the UPDATEs.
- A tombstone is in MP_REACH_NLRI, marked by its parallel entry. MP_UNREACH_NLRI of the EVPN family is refused between
  fabric nodes, and RFC 7606's treat-as-withdraw becomes "count and skip": a withdrawal without a version could delete a newer
  location.
- MP_REACH_NLRI comes first, as RFC 7606 asks, so the encoder makes two passes over the records.
- Type 2 routes are written and read as 8-byte words at fixed offsets. The range checks are ORed into one word that is
  tested once per message, and the general parser runs only after a failure, to choose between skip and reset. A property test
  compares the bytes with the general codec's.
- The sessions of a node share one decoder, one output buffer and one spare reassembly buffer. A session holds a buffer only
  while it has a partial message.

## Measurements

`go test ./internal/codec/wire -bench Addresses`, three runs on a shared 32-core AMD EPYC VM on which other jobs ran: encoding takes 6.4, 8.7
and 9.9 ns a record, and decoding 7.5, 9.3 and 11.2 ns, without allocation. No other layout was built.

## Packed rows

On 96 machines, one stall of the network failed 2,400 links. An attachment is 67 bytes as NLRI and goes to 4,500 sessions, so the reflectors sent 1,016 MB of them in one second,
which failed more links. A restarted host of 25 switches took about 25 s to load its tables through a link of about 300 Mbit/s.

Long lists are now frame-of-reference rows: each column keeps only the bytes in which the message's records differ. One codec serves addresses and attachments, and callers do not see it.
Short lists, which are the moves and single link failures, stay standard NLRI. Variable-length integers were not built, because managed and unmanaged sequence numbers alternate at random and would mispredict.

| `go test ./internal/codec/wire -bench Addresses`, two runs on a busy host, ns per record | encode | decode |
|---|---|---|
| NLRI | 7.5, 8.1 | 6.8, 7.3 |
| rows, from a callback that returns a `[7]uint64` | 47, 48 | 13, 11 |
| rows, from a callback that returns seven integers in registers | 18, 18 | 10, 10 |

So packing costs CPU in the codec, and saves it in the kernel. The same faults on 96 machines, one run each (the second also synchronizes active feeds first, and closes lossy streams earlier):

| | NLRI | rows |
|---|---|---|
| attachments in the second after a site partition heals, MB | 370 | 86 |
| changes to switches without a fault, MB/s | 52 | 33 |
| the restarted host's moves are on time again after, s | 23 | 14 |

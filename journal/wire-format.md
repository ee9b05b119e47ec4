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

`go test ./internal/wire -bench Addresses`, three runs on a shared 32-core AMD EPYC VM on which other jobs ran: encoding takes 6.4, 8.7
and 9.9 ns a record, and decoding 7.5, 9.3 and 11.2 ns, without allocation. No other layout was built.

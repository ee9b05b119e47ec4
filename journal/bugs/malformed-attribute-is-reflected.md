# Malformed attributes 23 and 25 are reflected, and reset FRR's session repeatedly

**Promise:** X3; docs/standards.md lists RFC 7606 as supported.

**Trigger:** a speaker in `allow` advertises one route with a Tunnel Encapsulation attribute (23) whose TLV overruns it, or with an IPv6 extended community attribute (25) of 19 bytes.

**Expected:** treat-as-withdraw (RFC 9012 section 13, RFC 7606 section 7.15), and a log line.

**Got:** the route is reflected. FRR 8.4, another client, answers with NOTIFICATION 3/9, reconnects, and gets the route again: 4 resets in 6 s. Its hosts lose their traffic with the fabric. The sender's session stays up.

**Runs:** 4 of 4. **Control** (well-formed values): passes, 2 of 2.

**Cause:** attribute 23 is listed as known (internal/codec/bgp/attributes.go:70), but `parseValue` (internal/codec/bgp/update.go:130-165) has no case for it. Attribute 25 is passed on as unknown. The reset is FRR's own reaction.

**Fix:** validate the TLV and sub-TLV lengths of 23, and require a positive multiple of 20 bytes for 25.

**Elsewhere:** FRR 8.4 also resets on a reflected PMSI attribute with tunnel type 10 or an IPv6 endpoint (one run each). Those may be well-formed, so they are a limit to document. ATTR_SET (128) is not validated either.

## Fix

Found by an independent tester (a model). `test/bugs/gateway/malformed_attribute_is_reflected.py` shows it.

Attributes 23, 25 and 128 are validated, and an inconsistent length is treated as a withdrawal. `bgp.TestInconsistentLengthInReflectedAttributeWithdrawsRoutes` shows it.
A well-formed PMSI attribute that FRR 8.4 rejects is still reflected.

The expected failure `test/bugs/gateway/pmsi_attribute_resets_frr_session.py` shows what remains.

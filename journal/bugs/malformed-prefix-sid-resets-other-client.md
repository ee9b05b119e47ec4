# A malformed Prefix-SID attribute is reflected, and resets FRR's session in a loop

- **Promise:** X3.
- **Trigger:** one speaker advertises a route with attribute 40 whose TLV overruns it (RFC 8669 section 6). FRR is another client.
- **Expected:** the attribute is discarded or the route is treated as withdrawn, and FRR keeps its session.
- **Got:** 4 resets in 6 s, and all but one of about 1,060 datagrams to FRR's host are lost. In one run on each build, FRR also reset for PMSI tunnel type 255, and for a Tunnel Encapsulation attribute with two TLVs of consistent lengths (`00080003080100000800020100`). FRR is stricter than the RFCs here, and X1 promises to reflect unknown attributes.
- **Runs:** 3 of 3 after the first fixes of the gateway. **Control** (a well-formed TLV): passes, 2 of 2.
- **Released build (0e3c786):** fails too, 2 of 2.
- **Cause (from the code):** `parseValue` (internal/codec/bgp/update.go) now validates attributes 23, 25 and 128, but not 40.

## Fix

Found by an independent tester (a model) that tried to break those fixes. `test/bugs/gateway/malformed_prefix_sid_resets_other_client.py` shows it.

A Prefix-SID attribute with inconsistent lengths is discarded, as RFC 8669 section 6 says. A well-formed attribute that a client rejects is still reflected.

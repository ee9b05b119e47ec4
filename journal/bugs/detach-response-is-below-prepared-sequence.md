# The response of a detach cannot activate a port with a higher `sequence`

- **Promise:** H7, H13. A regression against 0e3c786.
- **How it showed:** The orchestrator prepares the destination under a number of its own, such as the time. The response of the source's `detach` has the source's number plus 1, so its `attach` fails, and the VM runs in no rack.
- **Cause:** The response used to take the time if that was higher. The destination took a lower number for a late repetition of an earlier migration.

## Fix

Found by an independent tester (a model); the script was written again from its report.

The destination asks its switches for the number in the table. It activates the port, under the prepared number, unless the request's is no higher than the table's.

Rejected: the time in the response, which would be above every later stay of an orchestrator that counts; and accepting any lower number, which would let a late repetition take the address.
A switch reports the number only to a query that has one, because a rack of 0e3c786 would take it for a rejection.

Cost: one round trip to the switches, in this case only. If none answers within 500 ms, or they lack the address, the port is activated.

Tests: `test/bugs/lifecycle/detach_response_is_below_prepared_sequence.py`, `TestDetachResponseActivatesPortWithHigherSequence`.

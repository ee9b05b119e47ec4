# A rack restart restarts the timeout of a deleted unmanaged VM

- **Promise:** C33.
- **Trigger:** An unmanaged VM is detached. Its rack process restarts before `address_timeout` has passed.
- **Got:** The address stays for a whole `address_timeout` after each restart.
- **Cause:** The switches time an address out on the rack's word, and the rack had the time of the detach only in memory.

## Fix

An independent tester (a model) saw it once. The detach leaves a file with its time, until the switches have not asked about the address for 3 minutes. On a full disk the detach succeeds without it.
The timeout of a `failed` VM, and of a silent guest, still starts again.

Test: `TestRestartDoesNotRestartTimeoutOfDeletedVM`.

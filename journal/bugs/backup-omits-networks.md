# A backup omits confirmed networks

Found by a tester (a model): a reflector that heard every switch but no other reflector wrote a backup without a new network, with exit 0. Cause: switches supply the addresses of an absent reflector, but networks only at the start of a session.

Fix: a backup runs [an empty round](../network-calls.md), and the command tries the next reflector if there is no quorum. Cost: without a quorum anywhere, three or more reflectors need `--force`. Test: `networks/backup_omits_networks`.

# Contradictions between documents

The end of promise-list.md lists 14. Each was checked against the code.

| # | subject | right | change |
|---|---|---|---|
| 1 | scope of the promises | both: the README abbreviates the requirements | the README links the definitions, and its known issues list each difference from the requirements |
| 2 | convergence | 5 s, and 10 s after a restart begins | guarantees.md says both. No test has required 5 s from a restart |
| 3 | overload | both: guarantees.md says what the product does, and the checker still counts it on real processes | a known issue, since the requirements have no such exception |
| 4 | suspended sessions | protocol.md | architecture.md |
| 5 | standby feeds | protocol.md | architecture.md |
| 6 | admin connections | 512 | security.md |
| 7 | request size | security.md | api.md |
| 8 | exit code 2 | the commands' help | operations.md |
| 9 | drain | no unicast packet: a broadcast may be dropped at a re-election, by promise 1 | the help of `drain` |
| 10 | deleted addresses | the promise; the limits are bugs | bugs/k13-deleted-address-served-again.md |
| 11 | BFD between routers | protocol.md | configuration.md, standards.md |
| 12 | state on disk | hosts.md, operations.md | architecture.md |
| 13 | `--inventory` | the help: only commands that reach nodes take it | the changelog |
| 14 | MAC claims | hosts.md | security.md |

# The documented restore fails on a new machine

- **Trigger:** `evpn restore` runs as the service's user, as docs/incidents.md says, on a machine where no node has started yet.
- **Got:** Exit status 2 with `mkdir ...: permission denied`. Nothing is lost.
- **Cause:** systemd creates the state directory only at a unit's first start, and that start creates a store, which `restore` refuses to replace.

A lead of an independent tester (a model).

## Fix

The steps now create the directory first. One run as an unprivileged user, without systemd, failed without that step and passed with it. There is no script, because the program is unchanged: it creates a missing directory where its user may.

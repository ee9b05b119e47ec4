# A switch announces a VM as the gateway

Found by a tester (a model). A rebuilt router VM whose `--ip` had become the gateway's made another guest lose 20 of 20 routed pings.

Cause: the announcement of a new owner did not exclude gateways.

Fix: `buildAnnouncement`, which builds every announcement, does.

Tests: `isolation/switch_announces_vm_as_gateway`.

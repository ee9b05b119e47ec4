# One TAP device can be attached both as `tap` and as `interface`

- **Promise:** H2, S1.
- **Trigger:** Two attaches name one device, one as `tap` and one as `interface`.
- **Got:** Both succeed, so the device joins two ports, which may be in different tenant segments.
- **Cause:** The kernel refuses only a second descriptor of one device, and an `interface` is opened through `evpnN`.

## Fix

An independent tester (a model) suspected it. An attach fails if a VM of the process has the device's identity, and one as `tap` also if the device has an `evpnN`.
An attach as `interface` still cannot tell another rack process's descriptor from a hypervisor's.

Test: `TestDeviceHasOneVM`.

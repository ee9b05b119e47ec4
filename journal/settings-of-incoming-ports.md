# What the rack process does for a plug-in

## Problem

A tester (a model) showed that `virsh migrate` dropped a port's IP restriction, rate and prefixes, that a guest whose link was down stayed disconnected, and that a port leaked if the rack process was away at its guest's stop.
A plug-in runs only at some events, and reaches only its own server. libvirt calls no hook at the source before a migration, and none at the destination after it.

## Settings

| option | result |
|---|---|
| Refuse `vm update` for a libvirt port, and add metadata attributes | Rejected: the metadata cannot change a running port, so a restriction could no longer be tightened |
| The rack process writes each update into the domain's metadata | Rejected: it would have to speak to libvirt, and a failure between the two writes loses the update |
| The hook calls the source's admin API | Rejected: it knows neither the address nor a certificate, and an agent's certificate is for its own rack |
| Store the settings in the reflectors | Rejected: up to 57 KB for each address, replicated to read it once |
| **The destination's rack asks the source's, through the switches** | Chosen |

An attach with `incoming` sends a `Settings` request every 200 ms. The switch passes it to the rack that has the address, or answers that there is none, and then the metadata applies.
Both links must be permitted the tenant segment. The answer is JSON in parts of 1,200 bytes with a checksum of the whole, so repetitions fill what was lost.

An update after that read would be lost. So the request is also a lease of 5 s, which the inactive port renews each second, and during which the source refuses an update that omits the destination, as after `vm prepare`.

The source's settings replace the metadata's whole. Marking only the updated ones would have missed each update that a store of 0.4 holds.

**Cost:** a round trip between the racks before the migration starts. If the source's process is reachable and does not answer within 8 s, as one of 0.4 does not, the migration fails and the guest stays.

At first any missing answer failed it. A tester (a model) showed that a rack whose switches had died could then not be evacuated. So if the switches have no path to the source's rack after those 8 s, the metadata applies, with a warning.
That loses the updates, but the only other way to reconnect such a guest is to start it anew, which loses them too. No node but the source has them, and it cannot be reached.

**Remains:** an update is lost if it is made after a partition of over 5 s between the two racks, or within a second of a restart of the source's process, during the same migration.

## Activation

Only QEMU can send on the device of an incoming port, so any frame activates it: the agent puts the missing RARP before that frame. Activating every inactive port that way was rejected, because a namespace's interface sends before its guest arrives.
A guest may send nothing at all, as while it is suspended. Probing it once the source was gone came first, and was not enough: a second migration found no rack with the address, and so no settings.
Now the end of the source's port activates the incoming one. The source says so at its detach, and the answer to each renewal of the lease repeats it.

## End

A port with `ends_with_device` is detached once it has failed and its device is gone, within a second, also after a restart or a reboot. A VM that fails for another reason stays `failed`.
Repeating the calls would not suffice, because the process can be away for longer than libvirt waits. The plug-ins also repeat them for 10 s, so that a restart does not fail the start of a guest.

# An idle source is unreachable after a late abort

Found by an independent tester (a model). `test/bugs/lifecycle/idle_source_is_unreachable_after_late_abort.py` shows it, with the calls of the libvirt hook.

- **Promise:** a running guest is reachable.
- **Trigger:** a migration fails after the destination's RARP. libvirt detaches the destination, and later resumes the source without a hook.
- **Got:** the source's port stays `superseded`, and gets no frame that its guest could answer.
- **Cause:** the source is probed only just after it has lost its address. A guest that resumes at once answers, and takes the address back. One that resumes after 4 s does not.

**Fixed.** A superseded port asks its switches once a second whether any rack has the address, and probes its guest if none has.

| option | why not |
|---|---|
| Probe a superseded port periodically | An idle duplicate of a VM that runs elsewhere would take the address again and again |
| The switch tells the former rack of the withdrawal | It would have to remember former racks, and repeat that for as long as the guest is stopped |
| The query of an attach | It counts a refusal each second in a rack that is at its address limit |

It costs one entry per link and second for each superseded port, and keeps that port's tenant segment joined. The address of an unmanaged VM is withdrawn only by its timeout, so its idle guest waits for that.

## A regression of that repair

The first version also answered when the table had no record at all. A tester (a model) showed that this follows the loss of every table while the VM's rack process is down: the superseded guest became active, and sometimes kept the address
(`lifecycle/table_loss_activates_superseded_guest`, 5 of 5 runs). Absence is no evidence, so only a tombstone gives a vacancy now. A port that cannot ask before the tombstone is collected stays superseded until its guest sends.

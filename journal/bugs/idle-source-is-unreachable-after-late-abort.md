# An idle source is unreachable after a late abort

Found by an independent tester (a model). `test/bugs/lifecycle/idle_source_is_unreachable_after_late_abort.py` shows it, with the calls of the libvirt hook.

- **Promise:** a running guest is reachable.
- **Trigger:** a migration fails after the destination's RARP. libvirt detaches the destination, and later resumes the source without a hook.
- **Got:** the source's port stays `superseded`, and gets no frame that its guest could answer.
- **Cause:** the source is probed only just after it has lost its address. A guest that resumes at once answers, and takes the address back. One that resumes after 4 s does not.

**Open.** Any frame of the guest ends it, and so does `vm activate`.

Probing a superseded port periodically would fix it. But an idle duplicate of a VM that runs elsewhere would then take the address again and again. The probes must depend on the
withdrawal of the winning location, which a rack that has yielded does not learn.

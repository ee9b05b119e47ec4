# A restart of the reflectors brings back the addresses of an expired rack

Open, and a regression: 0.3 passes `test/bugs/recovery/reflector_restart_revives_expired_rack.py`. A model found it by running the same faults on both releases.

**Steps.** A rack process stops, and its addresses time out. Its switches are then stopped too, as when a dead rack is powered off, and every reflector restarts.
The reflectors answer with the old location again, and no timeout follows. A switch that restarts later takes that location. With two reflectors, the switches that kept running still
showed the rack as expired, so they disagreed with the reflectors. A restart of one reflector at a time brought nothing back.

**Cause.** 0.3 wrote tombstones. An [expiry](../timeouts.md) is only a mark on the rack's attachments, and no disk holds those. `replaceLostAttachments` writes placeholders without the mark,
and only a switch of the rack can set it again. If one restarts with the reflectors, the addresses are visible for one more `address_timeout`.

**No fix has been tried.** The reflectors could store the expired racks with their metadata, and give a placeholder that mark.

# A mistyped rack ID, or a retired one?

A rack process stores its VMs by rack ID. An ID that its file lacks may be mistyped, and its VMs must then survive. Or the rack is retired, and a new rack with that ID must not get them, because that
[connected two tenants](bugs/readded-rack-reconnects-former-tenant.md). Three fixes guessed from the sequence of files, and each was broken within the hour.

| option | result |
|---|---|
| delete them at that start, as 0.4 does | a mistyped ID loses every VM, and an ID that no start lacked still leaks |
| restore at a start, and at a reload if a device remains | the first fix. A retired rack's guests may keep their devices, and a replacement may arrive by a start |
| restore only if the ID replaces a rack that had no records, and else archive them | the third fix. It [leaked in two ways](bugs/reused-rack-id-without-start-between.md), and [an omitted entry cost every VM](bugs/omitted-rack-loses-vms.md) |
| restore them as inactive ports | not built: the new rack would list deleted VMs, and a guest's RARP activates a port |
| a record of the retirement in the fabric, which the switches pass on | not built. A start must work without a switch, and bridges locally before its first link. It also makes the undoing of a retirement delete the VMs of a site that was only cut off |
| a generation in each key, which the inventory raises | not built: it deletes nothing, so an inventory that is generated again without the generation revives the VMs |
| **the file says it, and the process never guesses** | chosen |

## The rule

- `retire` appends the rack to `retired_racks` in the inventory, and so to the file of its process. An entry deletes that rack's records once: the store keeps a key for each entry that it has applied.
  So the entry may stay beside a new rack with the ID, or be removed after that start.
- Without an entry, nothing is deleted or left out. A start fails if the store has an attached VM of a rack that the file lacks, and `restart` is refused before that.
- A reload that keeps a rack with attached VMs, and brings its entry, is refused. The operator has either undone the retirement and left the entry, or reuses the ID while the old guests are connected.

The entry's time only tells two retirements apart. A counter would begin again when somebody prunes the list, and an order of times would depend on the operator's clock.
The entry names its process by `listen`: a name failed two scripts that look for retired names in the file. At first only that process got it, to protect a live rack from an entry that is typed for a process which it has left.
[That leaked](bugs/retired-rack-returns-at-another-address.md), so the process that has the ID gets it too. Such an entry belongs in the former process's own file, and the live one refuses it at a reload or `restart`.
A rack whose entry was deleted by hand before `retire` has no known process, so its entry goes to all.

**Costs.** A file that omits a rack now stops the process's other racks too, as any invalid file does. Handwritten files need the entry after `retire --admin`; the error says so.

**What no design can tell apart.** If the inventory is put back as it was before `retire`, and no start lacked the rack in between, every file and call equals those of the documented undoing of a retirement. The VMs return.

`TestStartWithoutRackKeepsItsVMs` used to require that such a start succeeds. It now requires the refusal, and that the VMs return after any correction, where it allowed only a replacing one.
`TestReusedRackIDRestoresNoVM` now declares the retirement, and has five histories instead of two.

package replica

// A reduction costs a pass over the table and a comparison with every reflector. It must save more than one record in minDroppedDivisor.
const minDroppedDivisor = 8

// keepInherited reports whether nearly every record is of this switch's racks. The others then stay, like keys that were looked up.
// In either case it adds the racks of the table to the hosting racks.
func (c *Client) keepInherited(imported *Import) bool {
	otherCount := 0
	for record := range imported.All() {
		if !c.config.Racks.Contains(record.Rack) {
			otherCount++
		}
		if !record.IsWithdrawn() {
			// An offer may have confirmed a record that is later than the reflector's list of racks.
			imported.partial.hosting.add(imported.confirmed, record.Rack)
		}
	}
	imported.partial.hasInherited = (otherCount+len(imported.Bindings.List()))*minDroppedDivisor > imported.CountRecords()
	return !imported.partial.hasInherited
}

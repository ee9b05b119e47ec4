package vrf

// GetWeight estimates the cost of sending or merging record: one for itself, and one for each prefix of a declaration.
func (record *Record) GetWeight() int {
	if declaration, isDeclaration := record.Value.(*Declaration); isDeclaration {
		return 1 + len(declaration.Prefixes)
	}
	return 1
}

// GetWeight returns the sum of Record.GetWeight.
func (table *Table) GetWeight() int {
	weight := table.counts.Prefixes
	for _, bucket := range table.buckets {
		weight += len(bucket)
	}
	return weight
}

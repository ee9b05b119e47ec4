package vrf

import "slices"

// Trial merges records into a table until Rollback. Nothing else may use the table meanwhile.
type Trial struct {
	table    *Table
	wasEmpty bool
	steps    []trialStep
}

// trialStep is one merge. previous is nil for a new key.
type trialStep struct {
	record, previous *Record
	hadEntry         bool
}

// BeginTrial returns a trial without any record.
func (table *Table) BeginTrial() *Trial { return &Trial{table: table, wasEmpty: table.IsEmpty()} }

// Merge is Table.Merge for each of records.
func (trial *Trial) Merge(records []*Record) {
	table := trial.table
	for _, record := range records {
		step := trialStep{record, table.Get(record.Key), table.networks[NetworkID(record.Owner)] != nil}
		if table.Merge(record) {
			trial.steps = append(trial.steps, step)
		}
	}
}

// Rollback gives the table its former records. Only its Version has risen.
func (trial *Trial) Rollback() {
	table := trial.table
	if trial.wasEmpty {
		*table = Table{}
		return
	}
	for _, step := range slices.Backward(trial.steps) {
		table.replaceRecord(step.record, step.previous)
		if !step.hadEntry {
			delete(table.networks, NetworkID(step.record.Owner))
		}
	}
}

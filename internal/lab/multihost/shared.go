package multihost

import (
	"bytes"
	"encoding/json"
	"errors"

	"bilvane.example/evpn/internal/lab/check"
	"bilvane.example/evpn/internal/lab/exchange"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

const recordTopic, faultsTopic = "record", "faults"

// CheckShare is Check on one host, which has only its own record. It returns the report on the first host, and nil on the others.
func CheckShare(own *Record, externalFaultsPath string, peers *exchange.Exchange) (*report.Report, error) {
	records, err := exchangeRecords(own, peers)
	if err != nil {
		return nil, err
	}
	return checkRecords(records, externalFaultsPath, func(input *check.Input) (*report.Report, error) {
		if err := compareFaults(input.Run.Faults, peers); err != nil {
			return nil, err
		}
		return check.RunShare(input, peers)
	})
}

// exchangeRecords returns own, and the other hosts' records without the data of their logs.
func exchangeRecords(own *Record, peers *exchange.Exchange) ([]*Record, error) {
	header, err := json.Marshal(own)
	if err == nil {
		err = peers.Publish(recordTopic, header)
	}
	if err != nil {
		return nil, err
	}
	records := []*Record{own}
	err = exchange.Gather(peers, recordTopic, func(_ int, header []byte) error {
		records = append(records, &Record{})
		return json.Unmarshal(header, records[len(records)-1])
	})
	return records, err
}

// compareFaults fails if the first host judges the run under other faults than this one.
func compareFaults(faults []history.Fault, peers *exchange.Exchange) error {
	own, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	if peers.Self == 0 {
		return peers.Publish(faultsTopic, own)
	}
	var first []byte
	if err := peers.Fetch(0, faultsTopic, &first); err != nil {
		return err
	}
	if !bytes.Equal(own, first) {
		return errors.New("the first host has other faults from outside: give the same --faults to every host")
	}
	return nil
}

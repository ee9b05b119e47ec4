package runner

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"bilvane.example/evpn/internal/lab/check"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/multihost"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

// historyScenarioName differs from the run directory's, so that an export never replaces a user's file.
const historyScenarioName = "run-scenario.yaml"

// CheckHistory checks the history that Run saved in one directory, or those that RunHost saved in
// and below paths. externalFaultsPath may be empty.
func CheckHistory(paths []string, externalFaultsPath string) (*report.Report, error) {
	records, err := multihost.ReadRecords(paths)
	switch {
	case err != nil:
		return nil, err
	case len(records) > 0:
		return multihost.Check(records, externalFaultsPath)
	case len(paths) > 1 || externalFaultsPath != "":
		return nil, fmt.Errorf("no *%s file of 'evpn lab run --hosts' is in %v", multihost.RecordExtension, paths)
	}
	path := paths[0]
	source, err := scenario.LoadFile(filepath.Join(path, historyScenarioName))
	if err != nil {
		return nil, fmt.Errorf("%s is not a history of 'evpn lab run --history': %w", path, err)
	}
	return checkHistory(path, plan.Build(topology.Build(source, topology.DefaultBasePort)))
}

func checkHistory(path string, schedule *plan.Plan) (*report.Report, error) {
	run, err := history.ReadRun(path)
	if err != nil {
		return nil, err
	}
	logs, err := history.OpenDirectory(path)
	if err != nil {
		return nil, err
	}
	result, err := check.Check(&check.Input{Truth: check.NewTruth(schedule), Run: run, Logs: logs.Logs})
	return result, errors.Join(err, logs.Close())
}

// exportHistory copies the history and the nodes' text logs to path, in place of an earlier export.
func (instance *lab) exportHistory(path string) error {
	exportedName := regexp.MustCompile(`^((reflector|switch|rackhost)-\d+\.(log|\d+\.\w+)|run\.json)$`)
	earlier, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range earlier {
		if exportedName.MatchString(entry.Name()) {
			if err := os.Remove(filepath.Join(path, entry.Name())); err != nil {
				return err
			}
		}
	}
	err = visitFiles(instance.Path, func(source string, _ int64) error {
		if name := filepath.Base(source); exportedName.MatchString(name) {
			return copyFile(source, filepath.Join(path, name))
		}
		return nil
	})
	return errors.Join(err, instance.Topology.Scenario.WriteFile(filepath.Join(path, historyScenarioName)))
}

func copyFile(sourcePath, destinationPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.Create(destinationPath)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}

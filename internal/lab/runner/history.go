package runner

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"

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
	case len(records) > 0 && slices.ContainsFunc(paths, hasSingleHostHistory):
		return nil, fmt.Errorf("%v has both %s of a single-host run and *%s files of 'evpn lab run --hosts': remove the earlier history",
			paths, historyScenarioName, multihost.RecordExtension)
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

func hasSingleHostHistory(path string) bool {
	_, err := os.Stat(filepath.Join(path, historyScenarioName))
	return err == nil
}

func checkHistory(path string, schedule *plan.Plan) (*report.Report, error) {
	run, err := history.ReadRun(path)
	if err != nil {
		return nil, err
	}
	if err := history.VerifyChecksums(path, historyScenarioName, run); err != nil {
		return nil, err
	}
	logs, err := history.OpenDirectory(path)
	if err != nil {
		return nil, err
	}
	result, err := check.Check(&check.Input{Oracle: check.NewOracle(schedule), Run: run, Logs: logs.Logs})
	return result, errors.Join(err, logs.Close())
}

// exportedName matches the logs of a history, and the nodes' text logs.
var exportedName = regexp.MustCompile(`^(reflector|switch|rackhost)-\d+\.(log|\d+\.\w+)$`)

// startExport replaces an earlier export in path by the scenario alone, so that a run that is killed leaves no verdict.
func (instance *lab) startExport(path string) error {
	earlier, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range earlier {
		if exportedName.MatchString(entry.Name()) || entry.Name() == history.RunFileName {
			if err := os.Remove(filepath.Join(path, entry.Name())); err != nil {
				return err
			}
		}
	}
	return instance.Topology.Scenario.WriteFile(filepath.Join(path, historyScenarioName))
}

// exportHistory copies the logs to path, and then writes run with their checksums. run is nil if it did not complete.
func (instance *lab) exportHistory(path string, run *history.Run) error {
	err := visitFiles(instance.Path, func(source string, _ int64) error {
		if name := filepath.Base(source); exportedName.MatchString(name) {
			return copyFile(source, filepath.Join(path, name))
		}
		return nil
	})
	if err != nil || run == nil {
		return err
	}
	saved := *run
	if saved.Checksums, err = history.ComputeChecksums(path, historyScenarioName, saved); err != nil {
		return err
	}
	return history.WriteRun(path, &saved)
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

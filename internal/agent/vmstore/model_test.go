package vmstore_test

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bilvane.example/evpn/internal/agent/agenttest"
	"bilvane.example/evpn/internal/agent/vmstore"
)

var (
	seedCount = flag.Int("store-seeds", 200, "number of seeds of TestStoreKeepsWhatItHasConfirmed")
	firstSeed = flag.Int("store-first-seed", 0, "first seed of TestStoreKeepsWhatItHasConfirmed")
)

// storeModel runs one store over a faulty disk.
type storeModel struct {
	t      *testing.T
	random *rand.Rand
	disk   *agenttest.Disk
	store  *vmstore.Store
	// permitted has the values that a start may read: the last confirmed one, each later Put, and each of unknown outcome.
	permitted map[string][]string
	// refused has the values of the failed calls since the files were last known to be intact.
	refused map[string][]string
	// earlierFiles is a previous state of the disk.
	earlierFiles [2][]byte
	log          []string
}

func (model *storeModel) fail(format string, arguments ...any) {
	model.t.Fatalf("%s\nafter %s", fmt.Sprintf(format, arguments...), strings.Join(model.log[max(0, len(model.log)-30):], ", "))
}

func (model *storeModel) record(words ...any) {
	model.log = append(model.log, strings.TrimSpace(fmt.Sprintln(words...)))
}

func (model *storeModel) changeRecord(step int) {
	key, value := string(rune('a'+model.random.IntN(3))), fmt.Sprint(step, strings.Repeat("x", model.random.IntN(9000)))
	if model.random.IntN(3) == 0 {
		model.record("put", key, step)
		model.store.Put(key, []byte(value))
		model.permitted[key] = append(model.permitted[key], value)
		return
	}
	err := model.store.Commit(key, []byte(value))
	switch model.record("commit", key, step, err); {
	case err == nil:
		model.permitted[key], model.refused[key] = []string{value}, nil
	case errors.Is(err, vmstore.ErrUnknownOutcome):
		model.permitted[key] = append(model.permitted[key], value)
	default:
		model.refused[key] = append(model.refused[key], value)
	}
}

// startProcess returns false if the start has reported damage, which isDamageExpected permits.
func (model *storeModel) startProcess(isDamageExpected bool) bool {
	disk := model.disk.Open()
	contents, err := vmstore.Read(disk)
	if isDamageExpected && errors.Is(err, vmstore.ErrDamaged) {
		return false
	} else if err != nil {
		model.fail("the start has failed: %v", err)
	}
	for key, values := range model.permitted {
		if !slices.Contains(values, string(contents.Records[key])) {
			model.fail("%s is %.4q, expected one of %.4q; the refused values are %.4q", key, contents.Records[key], values, model.refused[key])
		}
	}
	model.store = vmstore.Open(disk, contents, slog.New(slog.DiscardHandler))
	// A record whose Flush succeeds is confirmed too.
	if key := string(rune('a' + model.random.IntN(6))); contents.Records[key] != nil && model.store.Flush(model.t.Context(), key) == nil {
		model.record("flush", key)
		model.permitted[key] = []string{string(contents.Records[key])}
	}
	return true
}

func (model *storeModel) stopProcess() {
	model.store.Close()
	model.store = nil
	if model.record("kill"); model.random.IntN(2) == 0 {
		model.record("power loss")
		model.disk.LosePower(model.random)
	}
}

// repairFiles ends the disk's fault, and gives the store the time to make both files intact.
func (model *storeModel) repairFiles() {
	model.record("repair")
	model.disk.SetFault(agenttest.Healthy, 0)
	time.Sleep(2*vmstore.Timeout + time.Millisecond)
	if err := model.store.GetFailure(); err != nil {
		model.fail("the store fails on a healthy disk: %v", err)
	}
	for key, value := range model.store.CopyRecords(func(string) bool { return true }) {
		model.permitted[key] = []string{string(value)}
	}
}

// damageFile deletes file, truncates it, or changes a byte or a sector, most often near the end of the log.
func (model *storeModel) damageFile(file vmstore.FileIndex) {
	logSize := len(strings.TrimRight(string(model.disk.CopyFiles()[file]), "\x00"))
	kind, offset := model.random.IntN(4), model.random.IntN(logSize+1)
	if model.random.IntN(2) == 0 {
		offset = max(0, logSize-model.random.IntN(100))
	}
	mask := byte(1 + model.random.IntN(255))
	model.record("damage", file, kind, offset)
	model.disk.EditFile(file, func(content []byte) []byte {
		switch {
		case kind == 0:
			return nil
		case offset >= len(content):
		case kind == 1:
			return content[:offset]
		case kind == 2:
			content[offset] ^= mask
		default:
			clear(content[offset/512*512 : min(len(content), offset/512*512+512)])
		}
		return content
	})
}

func (model *storeModel) setRandomFault() {
	fault, healthyWriteCount := agenttest.DiskFault(model.random.IntN(2)*model.random.IntN(int(agenttest.DiskFaultCount))), model.random.IntN(8)
	model.record(fault, "after", healthyWriteCount)
	model.disk.SetFault(fault, healthyWriteCount)
}

// damageRunningStore damages one file, and interrupts its repair.
func (model *storeModel) damageRunningStore() {
	model.repairFiles()
	model.damageFile(vmstore.FileIndex(model.random.IntN(2)))
	model.setRandomFault()
	time.Sleep(time.Duration(model.random.IntN(3000)) * time.Millisecond)
	model.stopProcess()
	model.startProcess(false)
	model.repairFiles()
}

// returnEarlierDisk is followed by a call, or by the time for the periodic check.
func (model *storeModel) returnEarlierDisk(step int) {
	model.repairFiles()
	current := model.disk.CopyFiles()
	if file := model.random.IntN(4); file < len(current) {
		model.earlierFiles[file] = current[file]
	}
	model.record("earlier disk")
	model.disk.ReplaceFiles(model.earlierFiles)
	if model.earlierFiles = current; model.random.IntN(2) == 0 {
		model.repairFiles()
		return
	}
	value := fmt.Sprint(step)
	if err := model.store.Commit("a", []byte(value)); err != nil {
		model.fail("Commit has failed on a healthy disk: %v", err)
	}
	model.permitted["a"] = []string{value}
}

func (model *storeModel) runSteps() {
	model.startProcess(false)
	for step := range 200 {
		switch action := model.random.IntN(24); {
		case action < 4:
			model.setRandomFault()
		case action < 8:
			model.stopProcess()
			model.startProcess(false)
		case action == 8:
			model.damageRunningStore()
		case action == 9:
			model.returnEarlierDisk(step)
		case action == 10:
			model.repairFiles()
			model.stopProcess()
			model.damageFile(vmstore.FileIndex(model.random.IntN(2)))
			model.setRandomFault()
			model.startProcess(false)
			model.stopProcess()
			model.startProcess(false)
			model.repairFiles()
		default:
			model.changeRecord(step)
		}
		synctest.Wait()
	}
	model.repairFiles()
	model.stopProcess()
	model.damageFile(0)
	model.damageFile(1)
	// Two empty files leave no evidence of a store.
	if files := model.disk.CopyFiles(); len(strings.Trim(string(files[0])+string(files[1]), "\x00")) > 0 {
		model.startProcess(true)
	}
}

// After each fault, a start reads every confirmed value and no refused one, or reports that both files are damaged.
func TestStoreKeepsWhatItHasConfirmed(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		synctest.Test(t, func(t *testing.T) {
			model := &storeModel{
				t: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), disk: &agenttest.Disk{},
				permitted: map[string][]string{"a": {""}, "b": {""}, "c": {""}}, refused: map[string][]string{},
			}
			defer func() {
				if model.disk.SetFault(agenttest.Healthy, 0); model.store != nil {
					model.store.Close()
				}
				if t.Failed() {
					t.Log("seed", seed)
				}
			}()
			model.runSteps()
		})
	}
}

package store

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"bilvane.example/evpn/internal/core/node"
)

var (
	seedCount = flag.Int("store-seeds", 100, "number of seeds of TestStoreKeepsWhatItHasReported")
	firstSeed = flag.Int("store-first-seed", 0, "first seed of TestStoreKeepsWhatItHasReported")
)

const modelDirectory = "/data"

// faultModel commits as a reflector does, over a disk that fails, stalls, is damaged, loses power, or returns with an earlier state.
type faultModel struct {
	*model
	t     *testing.T
	disk  *crashableDisk
	store testStore
	// remainingWrites counts down to the first write that fails.
	remainingWrites atomic.Int64
	stall           atomic.Pointer[diskStall]
	// reportedCount is the number of the last reported batch, and pending the batch after it, which has failed.
	reportedCount int
	pending       *node.StoreBatch
	// earlierDisks has states that the disk has had.
	earlierDisks []*vfs.MemFS
	events       []string
}

// diskStall blocks every write after remainingWrites, until ended is closed.
type diskStall struct {
	remainingWrites atomic.Int64
	started, ended  chan struct{}
}

func (stall *diskStall) waitBeforeWrite() {
	if stall == nil {
		return
	}
	if remaining := stall.remainingWrites.Add(-1); remaining < 0 {
		if remaining == -1 {
			close(stall.started)
		}
		<-stall.ended
	}
}

func (m *faultModel) record(words ...any) {
	m.events = append(m.events, strings.TrimSpace(fmt.Sprintln(words...)))
}

func (m *faultModel) startProcess() Contents {
	var contents Contents
	m.store, contents = openStore(m.t, modelDirectory, Options{tuning: smallTuning, FS: errorfs.Wrap(m.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || operation.Kind == errorfs.OpFileClose {
			return nil
		}
		if m.stall.Load().waitBeforeWrite(); m.remainingWrites.Add(-1) < 0 {
			return syscall.EIO
		}
		return nil
	}))})
	return contents
}

// commitBatch reports whether the next batch has succeeded, with the repetitions and the rewrite that the disk's faults need.
func (m *faultModel) commitBatch() bool {
	if m.pending == nil {
		m.pending = m.generateBatch()
	}
	var err error
	for range 4 {
		err = m.store.commitAndWait(m.pending)
		if m.record("commit", m.getBatchCount(), err); err == nil {
			m.reportedCount, m.pending = m.getBatchCount(), nil
			m.checkContents(m.t, readContents(m.t, modelDirectory, m.disk.CrashClone(vfs.CrashCloneCfg{})), m.reportedCount)
			return true
		} else if errors.Is(err, node.ErrStoreLost) {
			m.pending = m.buildRewrite(m.pending.Metadata)
		}
	}
	if m.remainingWrites.Load() >= 0 {
		m.t.Fatalf("the commit fails on a healthy disk: %v", err)
	}
	return false
}

// stallCommit checks what a power loss would leave while a write of the next commit is blocked, and then lets the disk continue.
func (m *faultModel) stallCommit() {
	stall, result := &diskStall{started: make(chan struct{}), ended: make(chan struct{})}, make(chan error, 1)
	stall.remainingWrites.Store(m.random.Int64N(4))
	m.record("stall after", stall.remainingWrites.Load())
	m.stall.Store(stall)
	endStall := sync.OnceFunc(func() { m.stall.Store(nil); close(stall.ended) })
	defer endStall()
	batch := m.generateBatch()
	go func() { result <- m.store.commitAndWait(batch) }()
	select {
	case <-stall.started:
	case err := <-result:
		result <- err
	}
	if len(result) > 0 {
		m.reportedCount = m.getBatchCount()
	}
	m.checkContents(m.t, readContents(m.t, modelDirectory, m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * m.random.IntN(3), RNG: m.random})), m.reportedCount)
	endStall()
	requireNoError(m.t, <-result)
	m.reportedCount = m.getBatchCount()
	m.checkContents(m.t, readContents(m.t, modelDirectory, m.disk.CrashClone(vfs.CrashCloneCfg{})), m.reportedCount)
}

// runIdleCheck calls change while no commit runs, and then does what the store's ticker does.
func (m *faultModel) runIdleCheck(change func()) {
	requireNoError(m.t, m.store.runTask(func() error {
		// No flush or compaction runs after this, so the result is reproducible.
		if db := m.store.db; db != nil {
			db.compactor.stop()
			if m.random.IntN(2) == 0 {
				_ = db.pebble.Flush()
			}
			_ = db.checkContents(true)
		}
		if change(); m.store.db != nil {
			_ = m.store.db.checkContents(true)
		}
		return nil
	}))
}

// damageFile truncates, deletes or changes one file. It reports whether there was one.
func (m *faultModel) damageFile() {
	path := getDatabasePath(modelDirectory)
	names, _ := m.disk.List(path)
	if slices.Sort(names); len(names) == 0 {
		return
	}
	path = filepath.Join(path, names[m.random.IntN(len(names))])
	content, err := readFile(m.disk, path)
	if err != nil {
		return
	}
	kind, offset := m.random.IntN(3), m.random.IntN(len(content)+1)
	if m.record("damage", path, kind, offset); kind == 0 || offset == len(content) {
		_ = m.disk.Remove(path)
		return
	}
	file, err := m.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireNoError(m.t, err)
	// A truncation followed by a write leaves zeros.
	damage := make([]byte, len(content)-offset)
	if kind == 1 {
		damage = []byte{^content[offset]}
	}
	_, err = file.WriteAt(damage, int64(offset))
	requireNoError(m.t, errors.Join(err, file.Sync(), file.Close()))
}

// mountEarlierDisk replaces the files below the running store.
func (m *faultModel) mountEarlierDisk() {
	earlier, path := m.earlierDisks[m.random.IntN(len(m.earlierDisks))], getDatabasePath(modelDirectory)
	m.record("earlier disk")
	// An unmount needs a store that has closed its files after an error.
	_ = m.store.closeDatabase()
	requireNoError(m.t, m.disk.RemoveAll(path))
	if _, err := vfs.Clone(earlier, m.disk, path, path, vfs.CloneSync); !errors.Is(err, fs.ErrNotExist) {
		requireNoError(m.t, err)
	}
	requireNoError(m.t, syncDirectory(m.disk, modelDirectory))
}

func (m *faultModel) restartProcess(isDamaged bool) {
	m.record("power loss")
	crashed := m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * m.random.IntN(3), RNG: m.random})
	// The errors are those of the injected faults.
	_ = m.store.Close()
	m.disk = &crashableDisk{MemFS: crashed}
	if m.remainingWrites.Store(unlimitedWrites); isDamaged {
		requireNoError(m.t, m.disk.RemoveAll(filepath.Join(modelDirectory, corruptDirectory)))
		m.damageFile()
	}
	contents := m.startProcess()
	_, err := m.disk.Stat(filepath.Join(modelDirectory, corruptDirectory))
	if isReported := isDamaged && err == nil && contents.Metadata.SavedAt == 0; isReported {
		m.reportedCount = 0
	}
	m.checkContents(m.t, contents, m.reportedCount)
	// The reflector catches up.
	m.reportedCount, m.pending = int(contents.Metadata.SavedAt), nil
	if m.reportedCount != m.getBatchCount() {
		// A disk with a commit that this process has not read would be a late mount.
		m.earlierDisks = slices.DeleteFunc(m.earlierDisks, func(disk *vfs.MemFS) bool {
			return readContents(m.t, modelDirectory, disk.CrashClone(vfs.CrashCloneCfg{})).Metadata.SavedAt > contents.Metadata.SavedAt
		})
		m.pending = m.buildRewrite(m.generateBatch().Metadata)
	}
}

func (m *faultModel) repairDisk() {
	m.remainingWrites.Store(unlimitedWrites)
	m.commitBatch()
}

func (m *faultModel) runSteps() {
	m.remainingWrites.Store(unlimitedWrites)
	m.startProcess()
	defer func() { _ = m.store.Close() }()
	for range 25 {
		switch m.earlierDisks = append(m.earlierDisks, m.disk.CrashClone(vfs.CrashCloneCfg{})); m.random.IntN(11) {
		case 0:
			m.remainingWrites.Store(m.random.Int64N(40))
			m.record("fail after", m.remainingWrites.Load())
		case 1:
			m.restartProcess(false)
		case 2:
			m.repairDisk()
			m.restartProcess(true)
			m.repairDisk()
		case 3:
			m.repairDisk()
			m.runIdleCheck(m.damageFile)
			m.repairDisk()
		case 4:
			m.runIdleCheck(m.mountEarlierDisk)
			m.repairDisk()
		case 5:
			m.repairDisk()
			m.stallCommit()
		default:
			m.commitBatch()
		}
	}
}

// After each reported commit, a start restores it. After damage to a stopped store, it does that or sets the store aside.
func TestStoreKeepsWhatItHasReported(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &faultModel{model: newModel(uint64(seed)), t: t, disk: newCrashableDisk()}
			defer func() {
				if t.Failed() {
					t.Log(strings.Join(m.events, "\n"))
				}
			}()
			m.runSteps()
		})
	}
}

func TestTruncatedLogFailsTheNextCommit(t *testing.T) {
	directory, expected := t.TempDir(), newModel(7)
	store, _ := openStore(t, directory, Options{})
	defer store.Close()
	expected.commitBatches(t, store, 3)
	requireNoError(t, syscall.Truncate(findLogFile(t, directory), 100))
	batch := expected.generateBatch()
	if store.commitAndWait(batch) == nil || !errors.Is(store.commitAndWait(batch), node.ErrStoreLost) {
		t.Error("expected a failed commit, and then ErrStoreLost")
	}
}

func TestCheckRestartRefusesOnlyWhatStopsTheNextProcess(t *testing.T) {
	var failingKind atomic.Int64
	failingKind.Store(-1)
	store, _ := openStore(t, modelDirectory, Options{Logger: slog.Default(), FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if int64(operation.Kind) == failingKind.Load() {
			return &fs.PathError{Op: "access", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))})
	defer store.Close()
	newModel(8).commitBatches(t, store, 1)
	for _, step := range []struct {
		kind      errorfs.OpKind
		isRefused bool
	}{{errorfs.OpFileSyncData, false}, {errorfs.OpLock, true}, {errorfs.OpOpen, true}, {errorfs.OpFileSync, false}} {
		failingKind.Store(int64(step.kind))
		if commitErr, err := store.commitAndWait(&node.StoreBatch{}), store.CheckRestart(); commitErr == nil || (err != nil) != step.isRefused {
			t.Errorf("with errors of operation %d, the commit returned %v and CheckRestart %v", step.kind, commitErr, err)
		}
	}
}

func TestStoreOfLateMountIsNotReplaced(t *testing.T) {
	for _, test := range []struct {
		hiddenCount, restartCount int
		isRestored                bool
	}{{0, 0, false}, {2, 0, false}, {0, 1, false}, {2, 1, false}, {0, 3, false}, {0, 0, true}, {0, 2, true}} {
		directory, late, expected := t.TempDir(), t.TempDir(), newModel(9)
		store, _ := openStore(t, directory, Options{})
		expected.commitBatches(t, store, test.hiddenCount)
		requireNoError(t, store.Close())
		store, _ = openStore(t, late, Options{})
		requireNoError(t, errors.Join(store.commitAndWait(expected.buildRewrite(expected.generateBatch().Metadata)), store.Close()))
		if test.isRestored {
			// The backup is of a reflector that has started later.
			store, _ = openStore(t, t.TempDir(), Options{})
			requireNoError(t, errors.Join(store.commitAndWait(&node.StoreBatch{}), os.RemoveAll(directory), store.Snapshot(directory), store.Close()))
			store, _ = openStore(t, directory, Options{})
			requireNoError(t, errors.Join(store.MarkBackup(0), store.Close()))
		}
		for range test.restartCount {
			store, _ = openStore(t, directory, Options{})
			requireNoError(t, errors.Join(store.commitAndWait(&node.StoreBatch{}), store.Close()))
		}
		store, _ = openStore(t, directory, Options{})
		requireNoError(t, store.commitAndWait(&node.StoreBatch{}))
		requireNoError(t, errors.Join(os.RemoveAll(directory), os.Rename(late, directory)))
		for range 3 {
			if err := store.commitAndWait(&node.StoreBatch{Clear: true}); err == nil || errors.Is(err, node.ErrStoreLost) {
				t.Fatalf("the commit returned %v, expected an error other than ErrStoreLost", err)
			}
		}
		requireNoError(t, errors.Join(store.CheckRestart(), store.Close()))
		expected.checkContents(t, readContents(t, directory, nil), expected.getBatchCount())
	}
}

func TestHistoryKeepsGapsBeyondItsLimit(t *testing.T) {
	var history commitHistory
	for index := range uint64(2 * maxGapCount) {
		history = history.appendGap(commitGap{10 * index, 10*index + 5})
	}
	if len(history) != maxGapCount || !history.isInGap(1) || history.isInGap(0) || history.isInGap(20*maxGapCount-10) {
		t.Errorf("history is %v, expected %d gaps that include the first", history, maxGapCount)
	}
}

// A power loss may keep any subset of the directory's unsynced entries.
func TestPowerLossWhileOpeningKeepsStore(t *testing.T) {
	for writeCount := range int64(40) {
		disk, options := newFaultyDisk()
		expected := newModel(uint64(writeCount))
		store, _ := openStore(t, modelDirectory, options)
		expected.commitBatches(t, store, 1)
		requireNoError(t, store.Close())
		store, _ = openStore(t, modelDirectory, options)
		disk.remainingWrites.Store(writeCount)
		// The commit fails unless writeCount covers it.
		_, _ = store.commitAndWait(expected.generateBatch()), store.Close()
		for range 20 {
			crashed := disk.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: expected.random})
			expected.checkContents(t, readContents(t, modelDirectory, crashed), 1)
		}
	}
}

package backup

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"

	"bilvane.example/evpn/internal/sys/store"
)

// The release wrote the file after a restart, so it has records in a table file and in the log, and one tombstone.
func TestBackupOfPreviousReleaseOpensWhole(t *testing.T) {
	const expectedAddressCount, expectedBindingCount = 21, 4
	input, err := os.Open("testdata/0e3c786.tar.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer input.Close()
	directory, options := t.TempDir(), store.Options{Identity: store.Identity{ASN: 65000, Name: "test"}, Logger: slog.New(slog.DiscardHandler)}
	if count, err := Restore(input, directory, options); count != expectedAddressCount || err != nil {
		t.Fatalf("Restore = %d, %v, expected %d addresses", count, err, expectedAddressCount)
	}
	disk, contents, err := store.Open(directory, options)
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	if !contents.Metadata.IsBackup || contents.Metadata.SavedAt == 0 {
		t.Errorf("the metadata is %+v, expected that of the backup with IsBackup", contents.Metadata)
	}
	if len(contents.Tables) != 1 || contents.Tables[0].CountTombstones() != 1 || len(contents.Bindings) != expectedBindingCount {
		t.Errorf("the store has %+v, expected one tenant segment with a tombstone, and %d bindings", contents, expectedBindingCount)
	}
}

func TestRefusalOfAnotherFabricNamesNoTemporaryFile(t *testing.T) {
	input, err := os.Open("testdata/0e3c786.tar.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer input.Close()
	_, err = Restore(input, t.TempDir(), store.Options{Identity: store.Identity{ASN: 65001}, Logger: slog.New(slog.DiscardHandler)})
	if !errors.Is(err, store.ErrOtherFabric) || strings.Contains(err.Error(), temporaryName) {
		t.Errorf("Restore = %v, expected store.ErrOtherFabric without %s", err, temporaryName)
	}
}

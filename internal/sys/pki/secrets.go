package pki

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/sys/seal"
)

// The secrets that seal datagrams are PEM blocks of ID(2) secret(32). secretsFileName has all of a fabric, and a file
// beside each node's certificate those for its role. So neither a renewal nor another authority changes them.
const (
	secretsFileName = "datagram.key"
	secretBlockType = "EVPN DATAGRAM SECRET"
	secretIDSize    = 2
)

// GetSecretsPath returns the file with the secrets of the node whose certificate is at certificatePath.
func GetSecretsPath(certificatePath string) string {
	return strings.TrimSuffix(certificatePath, ".pem") + ".secret"
}

// LoadSecrets returns the secrets in the file at path, or none if that does not exist.
func LoadSecrets(path string) (seal.Secrets, error) {
	secrets := seal.Secrets{}
	if isMissing(path) {
		return secrets, nil
	}
	text, err := config.ReadInputFile(path)
	if err != nil {
		return nil, err
	}
	blocks, err := decodePEM(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, block := range blocks {
		if size := secretIDSize + len(seal.Secret{}); block.Type != secretBlockType || len(block.Bytes) != size {
			return nil, fmt.Errorf("%s has a block %q of %d bytes, expected %s of %d", path, block.Type, len(block.Bytes), secretBlockType, size)
		}
		secrets[config.SecretID(binary.BigEndian.Uint16(block.Bytes))] = seal.Secret(block.Bytes[secretIDSize:])
	}
	if len(secrets) == 0 {
		return nil, fmt.Errorf("%s holds no block %s", path, secretBlockType)
	}
	return secrets, nil
}

// encodeSecrets returns the blocks that identity may have of the fabric's secrets.
func encodeSecrets(secrets seal.Secrets, identity node.Identity) (blocks []byte) {
	for _, id := range slices.Sorted(maps.Keys(secrets)) {
		secret := secrets[id]
		if identity.Role == node.CertifiedRack {
			secret = secret.DeriveRackSecret(fabric.IPv4(identity.RouterID))
		}
		blocks = append(blocks, pem.EncodeToMemory(&pem.Block{Type: secretBlockType, Bytes: append(binary.BigEndian.AppendUint16(nil, uint16(id)), secret[:]...)})...)
	}
	return blocks
}

// listNodeFiles returns the path of each file in directory that FormatFileName names for a node.
func listNodeFiles(directory string) (map[node.Identity]string, error) {
	entries, err := os.ReadDir(directory)
	paths := map[node.Identity]string{}
	for _, entry := range entries {
		role, name, _ := strings.Cut(strings.TrimSuffix(entry.Name(), ".pem"), "-")
		identity := node.Identity{Role: role}
		isNode := slices.Contains([]string{node.CertifiedSwitch, node.CertifiedReflector, node.CertifiedRack}, role) && identity.RouterID.UnmarshalText([]byte(name)) == nil
		if isNode && entry.Name() == FormatFileName(role, identity.RouterID.String()) {
			paths[identity] = filepath.Join(directory, entry.Name())
		}
	}
	return paths, err
}

// loadFabricSecrets returns none for a fabric that has never had one. It fails if their file is lost, because the files
// that would then be written could not talk to the running nodes.
func loadFabricSecrets(directory string) (seal.Secrets, error) {
	path := filepath.Join(directory, secretsFileName)
	secrets, err := LoadSecrets(path)
	if err != nil || len(secrets) > 0 {
		return secrets, err
	}
	nodePaths, err := listNodeFiles(directory)
	for _, nodePath := range nodePaths {
		if issuedPath := GetSecretsPath(nodePath); !isMissing(issuedPath) {
			return nil, fmt.Errorf("%s is missing, but %s exists: restore it, or copy the .secret file of a switch to it", path, issuedPath)
		}
	}
	return seal.Secrets{}, err
}

// addSecret saves secrets with a new one under id.
func addSecret(directory string, secrets seal.Secrets, id config.SecretID) error {
	var secret seal.Secret
	_, _ = rand.Read(secret[:]) // It never fails.
	secrets[id] = secret
	return writeKeyFile(filepath.Join(directory, secretsFileName), encodeSecrets(secrets, node.Identity{}))
}

// lacksFirstSecret reports whether directory has the files of nodes, and none has config.FirstSecret.
func lacksFirstSecret(directory string) bool {
	// A directory that cannot be listed shows nothing.
	nodePaths, _ := listNodeFiles(directory)
	for _, path := range nodePaths {
		if secrets, err := LoadSecrets(GetSecretsPath(path)); err != nil || secrets[config.FirstSecret] != (seal.Secret{}) {
			return false
		}
	}
	return len(nodePaths) > 0
}

// createFirstSecret keeps the secrets of a directory that has some, as when the authority of a fabric is replaced.
func createFirstSecret(directory string) error {
	secrets, err := loadFabricSecrets(directory)
	if err != nil || len(secrets) > 0 {
		return err
	}
	return addSecret(directory, secrets, config.FirstSecret)
}

// CreateSecret adds a secret to the fabric of directory, and gives it to each node with a certificate there, from whichever
// authority. It is never config.FirstSecret, so no node uses it before its configuration names it.
func CreateSecret(directory string) (id config.SecretID, fileCount int, err error) {
	secrets, err := loadFabricSecrets(directory)
	if err != nil {
		return 0, 0, err
	}
	nodePaths, err := listNodeFiles(directory)
	if err != nil || len(nodePaths) == 0 {
		return 0, 0, errors.Join(err, fmt.Errorf("%s has no node's certificate file", directory))
	}
	if id = slices.Max(append(slices.Collect(maps.Keys(secrets)), config.FirstSecret)); id == math.MaxUint16 {
		return 0, 0, fmt.Errorf("%s has the last secret, %d", secretsFileName, id)
	}
	id++
	err = addSecret(directory, secrets, id)
	for identity, path := range nodePaths {
		if err == nil {
			err = writeKeyFile(GetSecretsPath(path), encodeSecrets(secrets, identity))
		}
	}
	return id, len(nodePaths), err
}

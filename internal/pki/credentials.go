package pki

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"bilvane.example/evpn/internal/node"
)

// Credentials holds the TLS settings of two files, and follows their replacement. It runs no timer:
// its users call Reload when they need the settings. It is safe for concurrent use.
type Credentials struct {
	paths   [2]string
	load    func() (*tls.Config, error)
	logger  *slog.Logger
	current atomic.Pointer[loadedFiles]
	// reloading is only ever tried, so a disk that hangs blocks one caller.
	reloading sync.Mutex
}

// loadedFiles is immutable.
type loadedFiles struct {
	config *tls.Config
	// infos describes the files from which config was loaded.
	infos              [2]os.FileInfo
	authorityExpiresAt time.Time
	reloadError        string
}

func newLoadedFiles(config *tls.Config, infos [2]os.FileInfo) *loadedFiles {
	loaded := &loadedFiles{config: config, infos: infos}
	// load has verified the certificate. If it has expired since, there is no chain, and the time stays zero.
	chains, _ := config.Certificates[0].Leaf.Verify(x509.VerifyOptions{Roots: config.RootCAs, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
	for _, chain := range chains {
		if expiresAt := chain[len(chain)-1].NotAfter; expiresAt.After(loaded.authorityExpiresAt) {
			loaded.authorityExpiresAt = expiresAt
		}
	}
	return loaded
}

// CertificateStatus describes the certificate that new connections use.
type CertificateStatus struct {
	ExpiresAt time.Time `json:"expires_at"`
	// AuthorityExpiresAt is the expiry of its issuer, after which no peer accepts it either.
	AuthorityExpiresAt time.Time `json:"authority_expires_at"`
	// ReloadError is why the present files were refused, so that earlier ones are still in use.
	ReloadError string `json:"reload_error,omitempty"`
}

// OpenNodeCredentials is LoadConfig with reloading.
func OpenNodeCredentials(authorityPath, certificatePath string, self node.Identity, logger *slog.Logger) (*Credentials, error) {
	return openCredentials(authorityPath, certificatePath, logger, func() (*tls.Config, error) {
		return LoadConfig(authorityPath, certificatePath, self)
	})
}

// OpenUserCredentials loads the certificate of an operator or a reader, and the ca.crt in its directory.
func OpenUserCredentials(certificatePath string) (*Credentials, error) {
	authorityPath := filepath.Join(filepath.Dir(certificatePath), certificateFileName)
	return openCredentials(authorityPath, certificatePath, slog.New(slog.DiscardHandler), func() (*tls.Config, error) {
		return loadUserConfig(authorityPath, certificatePath)
	})
}

func openCredentials(authorityPath, certificatePath string, logger *slog.Logger, load func() (*tls.Config, error)) (*Credentials, error) {
	credentials := &Credentials{paths: [2]string{authorityPath, certificatePath}, load: load, logger: logger}
	infos := credentials.statFiles()
	config, err := load()
	if err != nil {
		return nil, err
	}
	credentials.current.Store(newLoadedFiles(config, infos))
	return credentials, nil
}

// statFiles returns nil for a file that is missing, which load then reports.
func (credentials *Credentials) statFiles() (infos [2]os.FileInfo) {
	for index, path := range credentials.paths {
		infos[index], _ = os.Stat(path)
	}
	return infos
}

func isUnchanged(before, after os.FileInfo) bool {
	return before != nil && after != nil && os.SameFile(before, after) && before.ModTime().Equal(after.ModTime()) && before.Size() == after.Size()
}

// Reload loads the files if they have changed, and returns the settings, which the caller must not modify.
// Files that are invalid or half written leave the earlier settings in use.
func (credentials *Credentials) Reload() *tls.Config {
	if credentials.reloading.TryLock() {
		credentials.reloadAndUnlock()
	}
	return credentials.current.Load().config
}

// ReloadInBackground returns the present settings without waiting for the disk. A later call gets those
// of changed files.
func (credentials *Credentials) ReloadInBackground() *tls.Config {
	if credentials.reloading.TryLock() {
		go credentials.reloadAndUnlock()
	}
	return credentials.current.Load().config
}

func (credentials *Credentials) reloadAndUnlock() {
	defer credentials.reloading.Unlock()
	previous, infos := credentials.current.Load(), credentials.statFiles()
	if previous.reloadError == "" && isUnchanged(previous.infos[0], infos[0]) && isUnchanged(previous.infos[1], infos[1]) {
		return
	}
	switch config, err := credentials.load(); {
	case err == nil:
		credentials.current.Store(newLoadedFiles(config, infos))
		credentials.logger.Info("certificate reloaded", "expires_at", config.Certificates[0].Leaf.NotAfter)
	case err.Error() != previous.reloadError:
		credentials.current.Store(&loadedFiles{config: previous.config, authorityExpiresAt: previous.authorityExpiresAt, reloadError: err.Error()})
		credentials.logger.Warn("certificate not reloaded; the earlier one stays in use", "error", err)
	}
}

// GetStatus calls Reload, and describes the result.
func (credentials *Credentials) GetStatus() CertificateStatus {
	credentials.Reload()
	loaded := credentials.current.Load()
	return CertificateStatus{ExpiresAt: loaded.config.Certificates[0].Leaf.NotAfter, AuthorityExpiresAt: loaded.authorityExpiresAt, ReloadError: loaded.reloadError}
}

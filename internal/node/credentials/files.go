package credentials

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// keyFile is the contents of one PEM file: a private key, its certificate, and any further certificates.
type keyFile struct {
	key          ed25519.PrivateKey
	certificates []*x509.Certificate
}

func readKeyFile(path string) (keyFile, error) {
	// One read, since the file can be replaced between two.
	contents, err := os.ReadFile(path)
	if err != nil {
		return keyFile{}, fmt.Errorf("read credentials: %w", err)
	}
	contents = bytes.TrimPrefix(contents, []byte("\ufeff"))
	pair, err := tls.X509KeyPair(contents, contents)
	if err != nil {
		return keyFile{}, fmt.Errorf("credentials %q: %w", path, err)
	}
	key, isEd25519 := pair.PrivateKey.(ed25519.PrivateKey)
	if !isEd25519 {
		return keyFile{}, fmt.Errorf("credentials %q: key is a %T, expected an Ed25519 key", path, pair.PrivateKey)
	}
	file := keyFile{key: key}
	for index, der := range pair.Certificate {
		certificate, err := x509.ParseCertificate(der)
		if err != nil {
			return keyFile{}, fmt.Errorf("credentials %q: certificate %d: %w", path, index+1, err)
		}
		file.certificates = append(file.certificates, certificate)
	}
	return file, nil
}

// write atomically creates or replaces path with mode 0600, and creates its directory with mode 0700.
func (f keyFile) write(path string) error {
	keyDER, err := x509.MarshalPKCS8PrivateKey(f.key)
	if err != nil {
		return fmt.Errorf("encode key for %q: %w", path, err)
	}
	contents := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	for _, certificate := range f.certificates {
		contents = append(contents, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	directory := filepath.Dir(path)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("write credentials: %w", err)
	}
	if err := replaceKeepingOwner(path, contents); err != nil {
		return fmt.Errorf("write credentials: %w", err)
	}
	return nil
}

// replaceKeepingOwner lets a node on this machine read its file after root has renewed it. Any other user becomes the owner.
func replaceKeepingOwner(path string, contents []byte) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // It only removes the temporary file after an error.
	var previous syscall.Stat_t
	if syscall.Stat(path, &previous) == nil {
		_ = file.Chown(int(previous.Uid), int(previous.Gid))
	}
	if _, err := file.Write(contents); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

package config_test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
)

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// expireCertificate signs the first certificate of path again with a past expiry, and replaces it in every file of its directory.
func expireCertificate(t *testing.T, path string) {
	t.Helper()
	authorityPath := credentials.AuthorityPath(filepath.Dir(path))
	authority, authorityErr := tls.LoadX509KeyPair(authorityPath, authorityPath)
	original, err := tls.LoadX509KeyPair(path, path)
	requireNoError(t, authorityErr, err)
	template := *original.Leaf
	template.NotAfter = time.Now().Add(-time.Hour)
	expired, signErr := x509.CreateCertificate(rand.Reader, &template, authority.Leaf, template.PublicKey, authority.PrivateKey)
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(path), "*"))
	requireNoError(t, signErr, err)
	encodeCertificate := func(der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}) }
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		requireNoError(t, err, os.WriteFile(path, bytes.ReplaceAll(contents, encodeCertificate(original.Leaf.Raw), encodeCertificate(expired)), 0o600))
	}
}

func TestExpiredCredentialsAreReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.toml")
	directory := config.CredentialsDirectory(path)
	authority, err := credentials.NewAuthority()
	requireNoError(t, err, os.WriteFile(path, []byte(sampleFile), 0o600), os.Mkdir(directory, 0o700))
	requireNoError(t, authority.Save(directory), config.DenyCertificates(path, directory, []string{"kv2"}))
	cluster, err := config.Load(path)
	requireNoError(t, err)
	issueCredentials := func(options config.IssueOptions) error {
		_, err := cluster.IssueCredentials(directory, options)
		return err
	}
	names := []string{"kv1", "kv2", "scheduler", "admin"}
	requireValidCredentials := func() {
		t.Helper()
		for _, name := range names {
			_, err := cluster.LoadCredentials(credentials.Path(directory, name))
			requireNoError(t, err)
		}
	}
	requireNoError(t, issueCredentials(config.IssueOptions{}), issueCredentials(config.IssueOptions{Names: []string{"kv2"}}),
		issueCredentials(config.IssueOptions{Names: []string{"scheduler"}, SchedulerPrefix: new("job/")}))

	for _, shouldRenew := range []bool{true, false} {
		for _, name := range names {
			expireCertificate(t, credentials.Path(directory, name))
		}
		requireNoError(t, issueCredentials(config.IssueOptions{ShouldRenew: shouldRenew}))
		requireValidCredentials()
	}

	expireCertificate(t, credentials.AuthorityPath(directory))
	if err := issueCredentials(config.IssueOptions{ShouldRenew: true}); err == nil || !strings.Contains(err.Error(), "rotate-ca") {
		t.Errorf("a renewal with an expired authority gave the error %v, expected one that names rotate-ca", err)
	}
	for _, advanceRotation := range []func(string) error{credentials.AddNextAuthority, credentials.PromoteNextAuthority, credentials.DropPreviousAuthority} {
		requireNoError(t, advanceRotation(directory), issueCredentials(config.IssueOptions{}))
	}
	requireValidCredentials()
}

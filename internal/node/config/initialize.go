package config

import (
	"fmt"
	"os"
	"path/filepath"

	"holloway.example/rootcast/internal/node/credentials"
)

// Initialize validates file and writes it to path, with a new certificate
// authority and all credentials in CredentialsDirectory(path). It changes
// nothing if file is invalid, or if path or that directory exists. Without a fan-out or dedicated relays, it writes that of ChooseFanout.
func Initialize(path string, file *File, options IssueOptions) (*Cluster, error) {
	cluster, err := file.Resolve()
	if err == nil && file.Fanout == nil && !file.hasDedicatedRelays() {
		file.Fanout = new(ChooseFanout(len(cluster.Brokers)))
		cluster, err = file.Resolve()
	}
	if err != nil {
		return nil, err
	}
	if err := cluster.ValidateNewStore(); err != nil {
		return nil, err
	}
	directory := CredentialsDirectory(path)
	for _, outputPath := range []string{path, directory} {
		if _, err := os.Lstat(outputPath); err == nil {
			return nil, fmt.Errorf("%q already exists: refusing to overwrite a cluster", outputPath)
		}
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	// Of two concurrent calls, only one creates the directory.
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	authority, err := credentials.NewAuthority()
	if err != nil {
		return nil, err
	}
	if err := authority.Save(directory); err != nil {
		return nil, err
	}
	if _, err := cluster.IssueCredentials(directory, options); err != nil {
		return nil, err
	}
	return cluster, file.Save(path)
}

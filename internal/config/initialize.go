package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/credentials"
	"holloway.example/rootcast/internal/event"
)

// Initialize validates file and writes it to path, with a new certificate
// authority and all credentials in CredentialsDirectory(path). It changes
// nothing if file is invalid, or if path or that directory exists.
func Initialize(path string, file *File) (*Cluster, error) {
	cluster, err := file.Resolve()
	if err != nil {
		return nil, err
	}
	directory := CredentialsDirectory(path)
	for _, outputPath := range []string{path, directory} {
		if _, err := os.Lstat(outputPath); err == nil {
			return nil, fmt.Errorf("%q already exists: refusing to overwrite a cluster", outputPath)
		}
	}
	authority, err := credentials.NewAuthority()
	if err != nil {
		return nil, err
	}
	if err := authority.Save(directory); err != nil {
		return nil, err
	}
	if err := cluster.IssueMissingCredentials(directory); err != nil {
		return nil, err
	}
	return cluster, file.Save(path)
}

// IssueMissingCredentials writes the credentials that directory lacks, signed by
// the authority in it. Without names, it covers every node and the administrator.
func (c *Cluster) IssueMissingCredentials(directory string, names ...string) error {
	roles := map[string]event.Role{credentials.AdminName: event.RoleAdmin}
	for _, member := range c.Members {
		roles[member.Name] = event.RoleMember
	}
	for _, broker := range c.Brokers {
		roles[broker.Name] = event.RoleBroker
	}
	for _, name := range names {
		if roles[name] == "" {
			return fmt.Errorf("cluster file has no node %q", name)
		}
	}
	authority, err := credentials.LoadAuthority(directory)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for name, role := range roles {
		if len(names) > 0 && !slices.Contains(names, name) {
			continue
		}
		group.Go(func() error {
			if _, err := os.Lstat(credentials.Path(directory, name)); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			issued, err := authority.Issue(name, role)
			if err != nil {
				return err
			}
			return issued.Save(directory)
		})
	}
	return group.Wait()
}

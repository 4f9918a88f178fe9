package config

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/credentials"
)

// Denial refuses the certificates of a name whose generation is below MinGeneration. See journal/certificates.md.
type Denial struct {
	Name          string `toml:"name"`
	MinGeneration uint32 `toml:"min_generation"`
}

func resolveDenials(entries []Denial) (credentials.Denials, error) {
	denials := make(credentials.Denials, len(entries))
	for _, entry := range entries {
		if !isHostName(entry.Name) || entry.MinGeneration == 0 {
			return nil, fmt.Errorf("denials: name is %q and min_generation is %d: expected a node name and a positive number",
				entry.Name, entry.MinGeneration)
		}
		denials[strings.ToLower(entry.Name)] = max(denials.GetMinGeneration(entry.Name), entry.MinGeneration)
	}
	return denials, nil
}

// LoadCredentials reads the credentials at path, and applies the cluster's denials to them and their peers.
func (c *Cluster) LoadCredentials(path string) (*credentials.Credentials, error) {
	loaded, err := credentials.Load(path)
	if err != nil {
		return nil, err
	}
	if loaded, err = loaded.WithDenials(c.denials); err != nil {
		return nil, fmt.Errorf("credentials %q: %w", path, err)
	}
	return loaded, nil
}

// ListDenials returns those of the cluster file.
func (c *Cluster) ListDenials() wire.Denials {
	var listed []wire.Denial
	for name, minGeneration := range c.denials {
		listed = append(listed, wire.Denial{Name: name, MinGeneration: minGeneration})
	}
	denials, _ := wire.Denials{}.Merge(listed)
	return denials
}

// HasDenial reports whether the cluster file denies any certificate of name.
func (c *Cluster) HasDenial(name string) bool { return c.denials.GetMinGeneration(name) > 0 }

// DenyCertificates denies every certificate that has been issued for names in directory. It appends to the
// cluster file at path, which keeps the file's comments. A name may be of a node that was removed from it.
func DenyCertificates(path, directory string, names []string) error {
	cluster, err := Load(path)
	if err != nil {
		return err
	}
	roles := cluster.listRoles()
	var addition []byte
	for _, name := range names {
		generation := cluster.denials.GetMinGeneration(name)
		// The newest certificate counts too, in case the cluster file was reverted since it was issued.
		if issued, err := credentials.Load(credentials.Path(directory, name)); err == nil {
			generation = max(generation, issued.Generation)
		} else if errors.Is(err, fs.ErrNotExist) && roles[name] == "" {
			return fmt.Errorf("cluster file has no node %q, and %q has no credentials of that name", name, directory)
		}
		addition = fmt.Appendf(addition, "\n[[denials]]\nname = %q\nmin_generation = %d\n", name, generation+1)
	}
	return editFile(path, func(contents []byte) ([]byte, error) {
		contents = append(contents, addition...)
		if _, err := Parse(contents); err != nil {
			return nil, fmt.Errorf("cannot append %q to cluster file %q: %w", addition, path, err)
		}
		return contents, nil
	})
}

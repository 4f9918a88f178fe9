#!/usr/bin/env bash
# Builds a release archive and a Debian package for amd64 and arm64, and their SHA256SUMS.
# Needs Go, git, GNU tar and dpkg-deb. The output depends only on the commit and the tools' versions.
# Usage: packaging/build.sh [OUTPUT_DIRECTORY]     (default: dist/ in the repository)
set -euo pipefail
umask 022
output_directory=$(realpath -m -- "${1:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."
staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct)}
export SOURCE_DATE_EPOCH CGO_ENABLED=0 GOOS=linux

build_binary() {
  local architecture=$1
  GOARCH=$architecture go build -buildvcs=true -trimpath -ldflags=-w -o "$staging/$architecture/usr/bin/rootcast" ./cmd/rootcast
}

# Adds the files that are the same for every architecture.
install_shared_files() {
  local root=$1 shell path
  while read -r shell path; do
    "$native_binary" completion "$shell" | install -D -m 644 /dev/stdin "$root/usr/share/$path"
  done <<'END'
bash bash-completion/completions/rootcast
zsh  zsh/vendor-completions/_rootcast
fish fish/vendor_completions.d/rootcast.fish
END
  install -D -m 644 -t "$root/usr/lib/systemd/system" deploy/*.service
  install -D -m 644 deploy/rootcast.sysusers "$root/usr/lib/sysusers.d/rootcast.conf"
  install -D -m 644 deploy/rootcast.tmpfiles "$root/usr/lib/tmpfiles.d/rootcast.conf"
  install -D -m 644 deploy/alerts.yml "$root/usr/share/rootcast/alerts.yml"
  install -D -m 755 -t "$root/usr/share/rootcast/slurm" deploy/slurm/*
  mkdir -p "$root/usr/share/doc/rootcast" "$root/usr/src/rootcast"
  git ls-files -z README.md CHANGELOG.md docs examples | xargs -0 cp --parents -t "$root/usr/share/doc/rootcast"
  packaging/replace-source-links.sh "$root/usr/share/doc/rootcast"
  # These link the site's libc, libpmix or Python. build-native.sh packages them for one distribution.
  git ls-files -z clients/c clients/python cmd/rootcast-pmix ':!*/.*' | xargs -0 cp --parents --no-dereference -t "$root/usr/src/rootcast"
}

# Copies the licence files of Go and of each module that the executable links.
install_third_party_notices() {
  local architecture=$1 modules module source_directory paths path
  modules=$(GOARCH=$architecture go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/rootcast | sort -u)
  while read -r module source_directory; do
    paths=$(find -H "$source_directory" \( -name cmd -o -name testdata \) -prune -o -type f -regextype posix-extended \
      -iregex '.*/(licen[cs]e|notice|copying|patents)(\.txt|\.md)?' -printf '%P\n')
    if [[ -z $paths ]]; then
      echo "module $module has no licence file in $source_directory" >&2
      exit 1
    fi
    while read -r path; do
      install -D -m 644 "$source_directory/$path" "$staging/$architecture/usr/share/doc/rootcast/third-party/$module/$path"
    done <<<"$paths"
  done <<<"go $(go env GOROOT)"$'\n'"$modules"
}

write_archive() {
  local architecture=$1 name="rootcast-$version-linux-$1"
  tar --create --gzip --file "$staging/output/$name.tar.gz" --directory "$staging/$architecture" --transform "s,^usr,$name," \
    --sort=name --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX --mtime="@$SOURCE_DATE_EPOCH" usr
}

write_debian_package() {
  local architecture=$1 root="$staging/$1"
  install -D -m 755 -t "$root/DEBIAN" packaging/debian/{postinst,prerm}
  sed -e "s/@VERSION@/$version/" -e "s/@ARCHITECTURE@/$architecture/" \
    -e "s/@INSTALLED_KIB@/$(du --summarize --apparent-size -k "$root/usr" | cut -f1)/" packaging/debian/control >"$root/DEBIAN/control"
  (cd "$root" && find usr -type f -print0 | LC_ALL=C sort -z | xargs -0 md5sum >DEBIAN/md5sums)
  chmod -R u=rwX,go=rX "$root"
  dpkg-deb --build --root-owner-group -Zxz -z2 "$root" "$staging/output" >/dev/null
}

native_architecture=$(go env GOHOSTARCH)
native_binary="$staging/$native_architecture/usr/bin/rootcast"
build_binary "$native_architecture"
version=$("$native_binary" version | cut -d' ' -f3)
mkdir -p "$staging/output" "$output_directory"
for architecture in amd64 arm64; do
  build_binary "$architecture"
  install_shared_files "$staging/$architecture"
  install_third_party_notices "$architecture"
  write_archive "$architecture"
  write_debian_package "$architecture"
done
(cd "$staging/output" && sha256sum rootcast* >SHA256SUMS)
cp "$staging"/output/* "$output_directory"
cat "$output_directory/SHA256SUMS"

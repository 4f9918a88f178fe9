#!/usr/bin/env bash
# Builds the packages that need a C compiler, for this machine's architecture and distribution:
#   c       librootcast_*.deb: the libraries, rootcast.h and rootcast.pc. Needs make and dpkg-dev.
#   pmix    rootcast-pmix_*.deb. Also needs libpmix-dev and pkgconf.
#   python  rootcast-*.whl. Needs $PYTHON (default: python3) with its headers, pip, setuptools and wheel.
# Usage: packaging/build-native.sh [OUTPUT_DIRECTORY [c | pmix | python]...]     (default: all, to dist/ in the repository)
set -euo pipefail
umask 022
output_directory=$(realpath -m -- "${1:-$(dirname "$0")/../dist}")
components=("${@:2}")
((${#components[@]})) || components=(c pmix python)
cd "$(dirname "$0")/.."
staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
version=$(sed -n 's/.*ROOTCAST_VERSION "\(.*\)"/\1/p' clients/c/rootcast.h)

write_debian_package() {
  local name=$1 source_directory=$2 binary_path=$3 root="$staging/debian/$1" dependencies
  make -s -j 2 -C "$source_directory" install PREFIX=/usr DESTDIR="$root" BUILD_DIRECTORY="$staging/$name"
  mkdir "$root/DEBIAN"
  touch "$staging/debian/control" # dpkg-shlibdeps requires the file
  dependencies=$(cd "$staging" && dpkg-shlibdeps -O "$root/$binary_path")
  sed -e "s/@VERSION@/$version/" -e "s/@ARCHITECTURE@/$(dpkg --print-architecture)/" -e "s/@LIBRARIES@/${dependencies#*=}/" \
    "packaging/debian/$name.control" >"$root/DEBIAN/control"
  if [[ $name == lib* ]]; then echo 'activate-noawait ldconfig' >"$root/DEBIAN/triggers"; fi
  dpkg-deb --build --root-owner-group -Zxz "$root" "$staging/output" >/dev/null
}

# The wheel is built from a source archive, which checks that the archive is complete.
write_wheel() {
  local python=${PYTHON:-python3}
  cp -RL clients/python "$staging"
  (cd "$staging/python" && "$python" setup.py --quiet sdist --dist-dir "$staging")
  "$python" -m pip wheel --quiet --no-index --no-build-isolation --no-cache-dir --wheel-dir "$staging/output" "$staging"/rootcast-*.tar.gz
}

mkdir "$staging/output"
for component in "${components[@]}"; do
  case $component in
    c) write_debian_package librootcast clients/c usr/lib/librootcast.so.0 ;;
    pmix) write_debian_package rootcast-pmix cmd/rootcast-pmix usr/bin/rootcast-pmix ;;
    python) write_wheel ;;
    *) echo "unknown component '$component': expected c, pmix or python" >&2; exit 2 ;;
  esac
done
mkdir -p "$output_directory"
cp "$staging"/output/* "$output_directory"
(cd "$staging/output" && sha256sum -- *)

#!/usr/bin/env bash
# Replaces each Markdown link to a file that DIRECTORY lacks with its text and the file's path in the repository.
# Usage: packaging/replace-source-links.sh DIRECTORY
set -euo pipefail
directory=${1:?expected the directory of the packaged pages}
while IFS=: read -r page target; do
  if [[ ! -e ${page%/*}/${target%%#*} ]]; then
    path=${target#../}
    sed -i -z -E -e "s|\[${path%%#*}\]\($target\)|the repository's \`$path\`|g" \
      -e "s|\[([^][]*)\]\($target\)|\1 (the repository's \`$path\`)|g" "$page"
  fi
done < <(grep -r -o -P --include='*.md' '\]\(\K[^#):][^):]*(?=\))' "$directory" | sort -u)

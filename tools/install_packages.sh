#!/usr/bin/env bash
# Usage: install_packages.sh build|test|ci
# Installs the missing Debian packages of that group of packages.txt and of the groups above it. Needs root or
# sudo only if one is missing. Does nothing on a system without dpkg.
set -euo pipefail

group=${1:?usage: install_packages.sh build|test|ci}
command -v dpkg-query >/dev/null || exit 0

missing_packages=()
while read -r package; do
  if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
    missing_packages+=("$package")
  fi
done < <(awk -v last="[$group]" '/^\[/ { if (is_last) exit; is_last = ($1 == last) } /^[a-z0-9]/ { print $1 }' \
  "$(dirname "$0")/../packages.txt")
((${#missing_packages[@]} > 0)) || exit 0

apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=300 --quiet --yes)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
echo "Installing ${missing_packages[*]}"
if ! { "${apt_get[@]}" update && "${apt_get[@]}" install --no-install-recommends "${missing_packages[@]}"; }; then
  echo "Cannot install ${missing_packages[*]}." >&2
  echo "If they come from another source, such as environment.yml, pass INSTALL_PACKAGES=no to make." >&2
  exit 1
fi

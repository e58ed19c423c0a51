# shellcheck shell=bash
# Sourced by the other scripts: exports JAVA_HOME as a JDK 25, because the default java may be older.

find_jdk() {
  local home
  for home in "${JAVA_HOME:-}" "$(dirname "$(dirname "$(readlink -f "$(command -v java)")")")" \
    /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -x $home/bin/javac ]] && grep -qs '^JAVA_VERSION="25[."]' "$home/release"; then
      export JAVA_HOME=$home
      return
    fi
  done
  echo "knotwork: found no JDK 25. Install one, and set JAVA_HOME to it if it is not under /usr/lib/jvm." >&2
  exit 1
}

find_jdk

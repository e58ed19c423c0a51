# shellcheck shell=bash
# Sourced by bin/knotwork in a checkout. Each state of the sources is built into a folder of its own, which never
# changes afterwards, so that a rebuild cannot pull a jar from under a running node.

# Prints the folder that holds the jars for the sources as they are now, after building it if need be.
current_build() (
  cd "$1" || exit
  build=$1/target/builds/$(fingerprint)
  if ! is_built "$build"; then
    mkdir -p target/builds
    exec 9>target/builds/.lock
    flock 9
    is_built "$build" || make_build "$build" >&2 || exit
  fi
  echo "$build"
)

fingerprint() {
  find pom.xml .mvn knotwork-{api,client}/pom.xml knotwork-api/src/main {app,core,program,roles,storage}/*/{pom.xml,src/main} -type f -exec cksum {} + | LC_ALL=C sort | sha256sum | cut -c1-16
}

is_built() {
  [[ -d $1 ]] && compgen -G 'knotwork-api/target/knotwork-api*.jar' >/dev/null
}

make_build() {
  local log=target/builds/.log staging=target/builds/.staging
  if ! command -v mvn >/dev/null; then
    echo "knotwork: building needs Maven. Install it, or use the distribution archive."
    return 1
  fi
  echo "knotwork: building..."
  rm -rf app/cli/target/lib "$staging"
  remove_other_versions
  if ! mvn -q -B -T1C -Dmaven.test.skip -Plib -pl app/cli,knotwork-client -am package >"$log" 2>&1 </dev/null 9>&-; then
    cat "$log"
    echo "knotwork: the build failed."
    return 1
  fi
  mv app/cli/target/lib "$staging" &&
    cp app/cli/target/knotwork-cli-*.jar app/cli/src/main/resources/jvm/* "$staging" || return
  [[ -d $1 ]] || mv "$staging" "$1" || return
  bin/cache-classes "$1" >"$log" 2>&1 9>&- || echo "knotwork: commands will start slowly. See $PWD/$log."
  remove_unused_builds "$1"
}

# Scripts and the manual name these jars by a pattern, which must not match those from before a change of version.
remove_other_versions() {
  local version jar
  version=$(sed -n 's,^  <version>\(.*\)</version>,\1,p' pom.xml)
  for jar in {knotwork-*,app/cli,verify/faults}/target/{,dist/}*.jar; do
    [[ $jar == *-"$version"[.-]* ]] || rm -f "$jar"
  done
}

# A build is in use if a process names it. A recent one is spared too, since a process may be about to.
remove_unused_builds() {
  local old
  find "$(dirname "$1")" -mindepth 1 -maxdepth 1 -type d -mmin +10 | while read -r old; do
    [[ $old == "$1" ]] || grep -qsFf <(echo "$old") /proc/[0-9]*/cmdline || rm -rf "$old"
  done
}

# A starved container was never set aside

**Found by** a model that read the manual page of cgroup namespaces.

**Cause.** A node counts as starved only beside peers on other cores or in another control group. Groups were told apart by the text of `/proc/self/cgroup`, which is `0::/` in every container.

**Fix.** The namespace's number counts too.

**Test.** `ContainersTest` starts two processes in namespaces of their own. No cluster was run under real quotas.

# Somebody cannot be shut out, or gets in again

**Found by** testers (models), who followed `docs/security.md` at 6d27e7b0 with OpenSSL as a firm's authority.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `CN=Ann Smith` ran programs, and `revoke` refused that name. | The door and the orders had a rule for names each. | Both use `Caller.isUsersName`. Only the names that Knotwork issues, which are also folders, keep the narrow rule. | `RightsScenarioTest.anyNameThatGetsInCanBeRevoked`, `OutsideAuthorityTest` |
| The e-mail name `knotwork-node` made an operator. So did a firm's `CN=node` with no alternative name. | `Bearer` dropped each name's kind, and took a bare subject from any authority. | Only a DNS name or a URI gives a role. A bare subject counts only from Knotwork's own authorities, whose first certificates had nothing else. | `OutsideAuthorityTest.anyOtherIsRefusedAndToldWhy` |
| An offline `authority` came back after a rotation. Issuing a user made the cluster trust it again, and with it a lost folder. | `Issuer.enableUsers` added whatever it found. | It adds only an authority that it has just made, and refuses any other that the nodes do not trust. The rotation says that it has written a new one. | `RotationTest.anAuthorityThatWasDroppedIsNotTrustedAgain` |
| A coordinator missed the dropping of an authority for users, and `health` named nobody. | Nodes reported only their authorities for nodes. | `Certified.ofUsers`, from level 2, is compared among servers. | `HealthTest.aServerThatHasOtherAuthoritiesForUsersIsNamed` |
| A rotation shut the shared folder out, once `revoke client --except` had spared it. | Only users' folders kept their serial numbers. | The shared one does too. | `RotationTest.theSharedFolderKeepsTheProofThatARevocationMaySpare` |
| `share` listed a weight that was then lost. | `Weights` set its table before the write. | It does so after. | `SharesScenarioTest.aWeightIsListedOnlyOnceItIsDurable` |

**Not chosen.** Refusing `Ann Smith` at the door would also have made the two rules one, but most firms' authorities write full names.

**Cost.** A firm's certificate for a node or a worker now always needs its alternative name, as the manual already said. A user named `operator`, or with an invisible character, is refused.
Until `finalize`, `health` cannot compare the authorities for users.

**Tests that changed.** `OutsideAuthorityTest` made most of its nodes with a bare `CN=node`. They now have the DNS name, and the two rows that let a bare subject in have become refusals.
`SharesScenarioTest` took `a b` for a bad name, and now takes one with a line break.

**Open.** The name constraints and the path length of an authority that is itself listed in `ca.pem` are ignored, since the JDK applies no extension of a trust anchor. The manual says so.
`revoke --except` still has to be repeated when a firm renews that certificate. A revocation still acts a moment before it is durable, so that its user opens no run meanwhile.

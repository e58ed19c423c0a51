# A link sent a file from a private folder

**Found by** a tester, which was a model.

**How it showed.** `conf/db.cfg` was a link to a file of mode 644 in a folder of mode 700. Nothing named it, and a submitted `main` printed it.

**Cause.** The test took the mode of the link's target, but those of the folders above the link.

**Fix.** The folders above the target count too, as far as they are not also above the class path's folder. Hidden names there do not, since mounted settings are often links into a hidden folder.

**Test.** `SubmitTest.aLinkIntoAPrivateFolderStaysBehind`.

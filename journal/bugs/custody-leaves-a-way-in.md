# Custody left the first admin's CAs and delegates

**Found by.** A model tester of who gets in and who is kept out.

**How it showed.** After every step of the manual, a CA and a certifier that the first admin had named alone still opened an app.

**Cause.** The steps ended his keys, and not what he had ordered with them.

**Fix.** A step now has the new admins go through the CAs, the delegates and the shares. Ending them all at `admin set` would cut off every client of
those CAs, and the registry can't know whose key a CA's is.

**Cost.** None.

**Test.** None: the change is to the procedure.

# The documents contradicted each other in 13 places

- **Found by:** the reviewer of the documents (a model).
- **How it showed:** One page stated a promise without the exception that another gave, such as the 600-tick bound on two hosts.
- **Cause:** Later changes updated one page only.
- **Fix:** Each page now states or links what the code does. Figures of earlier commits say so.
- **Second check:** A comparison of the documents with the constants in the source and with the program's output found a wrong interval between
  region maps, files that the run directory's table lacked, figures without their commit, and limits without a row in the known issues.
- **Test:** None.

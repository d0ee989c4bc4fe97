# The documents contradicted each other in 13 places

- **Found by:** the reviewer of the documents (a model).
- **How it showed:** One page stated a promise without the exception that another gave, such as the 600-tick bound on two hosts.
- **Cause:** Later changes updated one page only.
- **Fix:** Each page now states or links what the code does. Figures of earlier commits say so.
- **Test:** None.

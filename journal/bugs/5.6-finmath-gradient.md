# 5.6: finmath's gradients were wrong

**Found by** independent testers, which were models, at ca269c89.

**How it showed.** The gradient of a sum of squares at 1 to 6 was [0, 0, 701, 0, 0, 0].

**Cause.** finmath numbers the nodes of a derivative from a static counter, which the write barrier trusts. A copy kept its number, and collided with the nodes that the receiver made.

**Fix.** The nodes are refused, with an error that says to take the gradient in the function that makes the variables. That still works.
Numbering them again on arrival was rejected. A gradient is a map from those numbers, which a program may pass or return by itself, and the numbers would be in every key.

**Tests.** `CopiesTest.aNodeThatItsJvmNumbersIsRefused`.

**Cost.** A differentiable variable cannot be an argument or a result.

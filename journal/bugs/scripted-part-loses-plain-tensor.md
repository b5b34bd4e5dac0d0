# A scripted part's plain tensor failed the job without its name

**Found by** a model acting as an independent tester.

**How it showed.** A part under `torch.jit.script` held a tensor that NumPy had drawn. Each process had its own, and the job failed with advice about sets.

**Cause.** TorchScript keeps attributes outside `vars`, so the tensor was neither published nor compared.

**Fix.** It is compared between processes, as an array is. The refusal names it, and says to make it a buffer.

It is still not published. That would add a tensor to each released model whose scripted part has a sound constant, and its next warm start would be refused as a changed module.

**Cost.** A private function of PyTorch lists the attributes. The time was not measured.

**Test.** `tests/bugs/modules/scripted-part-loses-plain-tensor.py`, which failed without the fix.

"""Another host's change of the working directory leaves it attached."""

from fixture import *

(H0 / "outer/inner").mkdir(parents=True)
os.chdir(H1 / "outer/inner")
(H0 / "outer/inner").chmod(0o700)
assert_equal(H1 / "outer/inner", Path.cwd())

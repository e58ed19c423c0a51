# Keeping the index within a budget

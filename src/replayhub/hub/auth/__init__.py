"""Who a token belongs to, and on whose authority a grant is made."""
